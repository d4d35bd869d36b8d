package proof

// Cache keeps the entries that were last used: at least half its size of them, and at most its size. Its zero value is empty.
type Cache[K comparable, V any] struct{ young, old map[K]V }

// Get counts as a use.
func (c *Cache[K, V]) Get(key K, size int) (value V, found bool) {
	if value, found = c.young[key]; !found {
		if value, found = c.old[key]; found {
			c.Put(key, value, size)
		}
	}
	return value, found
}

// Put adds or replaces an entry. The size is passed in, so that junk cannot change it.
func (c *Cache[K, V]) Put(key K, value V, size int) {
	if _, found := c.young[key]; !found && len(c.young) >= size/2 {
		c.Age()
	}
	if c.young == nil {
		c.young = map[K]V{}
	}
	c.young[key] = value
	delete(c.old, key)
}

// Age drops the entries that have not been used since it was last called.
func (c *Cache[K, V]) Age() { c.young, c.old = nil, c.young }
