package report

// Roofline sets a run's waits and bytes beside their floors.
type Roofline struct {
	// Simulated runs alone have steps, purposes, each job's own traffic and the load on inward links.
	Simulated bool           `json:"simulated"`
	Waits     []WaitRoofline `json:"waits"`
	Jobs      []JobRoofline  `json:"jobs"`
	Links     Links          `json:"links"`
}

// WaitRoofline describes one kind of request, or the joins.
type WaitRoofline struct {
	Kind  string `json:"kind"`
	Count int    `json:"count"`
	// GaveUp counts, for joins, those that were never acknowledged.
	GaveUp int     `json:"gave_up"`
	P50    Floored `json:"p50"`
	P99    Floored `json:"p99"`
	// StormP99 is that of the worst window. Joins have none.
	StormP99   *Floored `json:"storm_p99,omitempty"`
	Steps      []Step   `json:"steps,omitempty"`
	Unanswered []Story  `json:"unanswered,omitempty"`
}

// Floored is a quantile of some waits, and the same quantile of their floors: through SKIP+, and with every address known.
type Floored struct {
	MS          float64 `json:"ms"`
	FloorMS     float64 `json:"floor_ms"`
	AnyDesignMS float64 `json:"any_design_ms"`
}

// Step is the mean time that waits spent in one step: those from p45 to p55, those from p98.5 to p99.5,
// the slowest 2% of the worst window, and those that gave up. Each of the four adds up to their mean wait.
type Step struct {
	Name     string  `json:"name"`
	P50MS    float64 `json:"p50_ms"`
	P99MS    float64 `json:"p99_ms"`
	StormMS  float64 `json:"storm_ms"`
	GaveUpMS float64 `json:"gave_up_ms"`
}

// Story is the whole wait of a request that was never answered. Request is its row of the trace, from 1.
type Story struct {
	Request int     `json:"request"`
	TimeMS  float64 `json:"t_ms"`
	Origin  string  `json:"origin"`
	Spans   []Span  `json:"spans"`
}

// Span is a part of a Story, spent At one gateway and About one id.
type Span struct {
	FromMS float64 `json:"from_ms"`
	ToMS   float64 `json:"to_ms"`
	Step   string  `json:"step"`
	At     string  `json:"at,omitempty"`
	About  string  `json:"about"`
}

// JobRoofline is what the fleet sent for each one of a job, with IP and UDP headers. That is zero if it was not measured.
type JobRoofline struct {
	Job            string    `json:"job"`
	Count          int       `json:"count"`
	Datagrams      float64   `json:"datagrams,omitempty"`
	Bytes          float64   `json:"bytes,omitempty"`
	FloorDatagrams float64   `json:"floor_datagrams"`
	FloorBytes     float64   `json:"floor_bytes"`
	Purposes       []Purpose `json:"purposes,omitempty"`
}

// Purpose is a part of a job's traffic. A datagram and its headers count for its first message.
type Purpose struct {
	Name      string  `json:"name"`
	Datagrams float64 `json:"datagrams"`
	Bytes     float64 `json:"bytes"`
}

// Links describes the links that have a rate, each in the window in which it was offered most. A load of 1 fills a link.
type Links struct {
	Count      int        `json:"count"`
	WindowS    float64    `json:"window_s"`
	Overloaded int        `json:"overloaded"`
	MedianLoad float64    `json:"median_load"`
	Busiest    []LinkLoad `json:"busiest"`
}

// LinkLoad is one link in its busiest window. Gateway is the first of the Gateways that share it.
type LinkLoad struct {
	Gateway  string        `json:"gateway"`
	Gateways int           `json:"gateways"`
	KbitS    float64       `json:"kbit_s"`
	FromS    float64       `json:"from_s"`
	Inward   bool          `json:"inward"`
	Load     float64       `json:"load"`
	Purposes []LinkPurpose `json:"purposes,omitempty"`
}

// LinkPurpose is one of the largest parts of a link's load.
type LinkPurpose struct {
	Name string  `json:"name"`
	Load float64 `json:"load"`
}
