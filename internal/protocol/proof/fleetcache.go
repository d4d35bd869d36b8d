package proof

import (
	"maps"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/credential"
)

// bucketBits leave about fifteen of a whole fleet in a bucket.
const bucketBits = 12

// fleetCache is a [Cache] for an entry about each gateway. Two maps of that size would be half empty, and take three times the memory.
type fleetCache[K credential.Number | spot, V any] struct {
	buckets map[uint16][]cached[K, V]
	// young counts the entries that have been used since the last aging.
	young uint32
}

type cached[K, V any] struct {
	key   K
	value V
	young bool
}

func bucketOf[K credential.Number | spot](key K) uint16 {
	var number uint64
	switch key := any(key).(type) {
	case credential.Number:
		number = uint64(key)
	case spot:
		number = uint64(key.id) + uint64(key.port)
		for _, next := range key.ip {
			number = number*31 + uint64(next)
		}
	}
	const golden = 0x9e3779b97f4a7c15
	return uint16((number ^ number>>32) * golden >> (64 - bucketBits))
}

func (c *fleetCache[K, V]) find(key K) *cached[K, V] {
	bucket := c.buckets[bucketOf(key)]
	for i := range bucket {
		if bucket[i].key == key {
			return &bucket[i]
		}
	}
	return nil
}

// Get is as [Cache.Get].
func (c *fleetCache[K, V]) Get(key K, size int) (value V, found bool) {
	entry := c.find(key)
	if entry == nil {
		return value, false
	}
	if value = entry.value; !entry.young {
		c.Put(key, value, size)
	}
	return value, true
}

// Put is as [Cache.Put].
func (c *fleetCache[K, V]) Put(key K, value V, size int) {
	entry := c.find(key)
	if entry == nil || !entry.young {
		if c.young >= uint32(size/2) {
			c.Age()
			entry = nil
		}
		c.young++
	}
	if entry != nil {
		entry.value, entry.young = value, true
		return
	}
	if c.buckets == nil {
		c.buckets = map[uint16][]cached[K, V]{}
	}
	// Unlike append, this leaves no room to spare. The new entry comes first, where junk cannot hide it.
	at := bucketOf(key)
	c.buckets[at] = slices.Concat([]cached[K, V]{{key, value, true}}, c.buckets[at])
}

// All returns a copy of the entries, bucket by bucket.
func (c *fleetCache[K, V]) All() []cached[K, V] {
	var buckets [][]cached[K, V]
	for _, at := range slices.Sorted(maps.Keys(c.buckets)) {
		buckets = append(buckets, c.buckets[at])
	}
	return slices.Concat(buckets...)
}

// Age is as [Cache.Age].
func (c *fleetCache[K, V]) Age() {
	for at, bucket := range c.buckets {
		bucket = slices.DeleteFunc(bucket, func(entry cached[K, V]) bool { return !entry.young })
		for i := range bucket {
			bucket[i].young = false
		}
		if c.buckets[at] = bucket; len(bucket) == 0 {
			delete(c.buckets, at)
		}
	}
	c.young = 0
}
