package trial

// Result holds one run's figures. A nil time means "not within the step's limit".
type Result struct {
	System  string `json:"system"`
	Nodes   int    `json:"nodes"`
	Threads int    `json:"gomaxprocs"`
	Steps   []Step `json:"steps"`
	// Wrong counts answers, in all steps, that gave an address other than the target's.
	Wrong int64 `json:"wrong"`

	// ColdStartS counts from the start of the last node.
	ColdStartS *float64   `json:"cold_start_s"`
	Calm       Lookups    `json:"calm"`
	Saturated  Saturation `json:"saturated"`
	Idle       Idle       `json:"idle,omitzero"`
	Partition  Partition  `json:"partition,omitzero"`
	Kill       Kill       `json:"kill,omitzero"`
}

// Step says how many of its cores the run kept busy in one step, and how many other programs did.
type Step struct {
	Name        string  `json:"name"`
	Cores       float64 `json:"cores"`
	OthersCores float64 `json:"others_cores"`
}

// Lookups sums up a probe. The waits include those of lookups that found nothing.
type Lookups struct {
	Asked      int     `json:"asked"`
	Found      int     `json:"found"`
	Absent     int     `json:"absent"`
	P50MS      float64 `json:"p50_ms"`
	P99MS      float64 `json:"p99_ms"`
	LastFoundS float64 `json:"last_found_s"`
}

// Saturation is the cost of lookups made as fast as they are answered. Only right answers count.
type Saturation struct {
	Asked        float64 `json:"asked"`
	Found        float64 `json:"found"`
	PerSecond    float64 `json:"per_s"`
	PerCPUSecond float64 `json:"per_cpu_s"`
	// ServerCPUShare is the part of the CPU time that server processes took.
	ServerCPUShare float64 `json:"server_cpu_share,omitzero"`
	BytesEach      float64 `json:"bytes_each"`
	PacketsEach    float64 `json:"packets_each"`
}

// Idle is the cost of one node when nobody asks anything.
type Idle struct {
	BytesPerSecond float64 `json:"bytes_per_s"`
	CPUMSPerSecond float64 `json:"cpu_ms_per_s"`
	ResidentMiB    float64 `json:"resident_mib"`
}

// Partition covers lookups during the split, and the time to merge after it.
type Partition struct {
	SameSide Lookups  `json:"same_side"`
	FarSide  Lookups  `json:"far_side"`
	MergeS   *float64 `json:"merge_s"`
	// Merging are the lookups across the healed split.
	Merging Lookups `json:"merging"`
}

// Kill covers the survivors' lookups from the moment of the kill.
type Kill struct {
	Living    Lookups   `json:"living"`
	Dead      Lookups   `json:"dead"`
	Verdicts  Verdicts  `json:"verdicts"`
	Survivors Survivors `json:"survivors,omitzero"`
}

// Survivors are the times from the kill until followers of a feeder had been given exactly its living.
type Survivors struct {
	Verdicts
	// Misled counts those that were first given one of the dead.
	Misled int `json:"misled"`
}

// Verdicts are the times from the kill until followers of the dead had a right and definite answer.
type Verdicts struct {
	Followers int `json:"followers"`
	// Told counts those that had it within the step's limit.
	Told    int      `json:"told"`
	FirstS  *float64 `json:"first_s"`
	MedianS *float64 `json:"median_s"`
	LastS   *float64 `json:"last_s"`
}
