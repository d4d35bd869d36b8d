package instance

import (
	"context"
	"encoding/json"
	"net/http"
	"net/url"

	"fernmoor.example/fernmoor"
)

func (e *embedded) Watch(ctx context.Context, ranges []fernmoor.Range, told func(fernmoor.Event)) {
	for event, err := range (*fernmoor.Gateway)(e.node).Watch(ctx, ranges...) {
		if err == nil {
			told(event)
		}
	}
}

// Watch reads the stream as it is. The Go client would add events of its own when the agent is paused.
func (a *api) Watch(ctx context.Context, ranges []fernmoor.Range, told func(fernmoor.Event)) {
	query := url.Values{}
	for _, r := range ranges {
		query.Add("from", r.From.String())
		query.Add("to", r.To.String())
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, a.base+"/v1/watch?"+query.Encode(), http.NoBody)
	if err != nil {
		return
	}
	response, err := a.client.Do(request)
	if err != nil {
		return
	}
	defer response.Body.Close()
	for events := json.NewDecoder(response.Body); ; {
		var event fernmoor.Event
		if events.Decode(&event) != nil {
			return
		}
		told(event)
	}
}
