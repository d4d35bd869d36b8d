package search

// table finds a search by its number or, if it runs for many, by its topic. It is a heap by the time that each is due.
type table struct {
	byTime   []*search
	byNumber map[uint32]*search
	byTopic  map[topic]*search
	// riders counts the waiters of origins, but for the first of each.
	riders int
}

func (t *table) Len() int           { return len(t.byTime) }
func (t *table) Less(i, j int) bool { return t.byTime[i].dueAt < t.byTime[j].dueAt }

func (t *table) Swap(i, j int) {
	t.byTime[i], t.byTime[j] = t.byTime[j], t.byTime[i]
	t.byTime[i].index, t.byTime[j].index = i, j
}

func (t *table) Push(item any) {
	s := item.(*search)
	if t.byNumber == nil {
		t.byNumber, t.byTopic = map[uint32]*search{}, map[topic]*search{}
	}
	s.index, t.byTime, t.byNumber[s.number] = len(t.byTime), append(t.byTime, s), s
	if s.role != origin || s.shared {
		t.byTopic[s.topic] = s
	}
}

func (t *table) Pop() any {
	last := len(t.byTime) - 1
	s := t.byTime[last]
	t.byTime[last], t.byTime = nil, t.byTime[:last]
	delete(t.byNumber, s.number)
	if t.byTopic[s.topic] == s {
		delete(t.byTopic, s.topic)
	}
	return s
}
