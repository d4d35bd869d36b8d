package route

import "fernmoor.example/fernmoor/internal/protocol/base"

// PromptReplyTakes is ReplyTakes without the turns for which a query and its reply may wait.
func (r *Router) PromptReplyTakes() base.Time { return r.ReplyTakes() - laggedTurns*r.Self.SteadyLag() }
