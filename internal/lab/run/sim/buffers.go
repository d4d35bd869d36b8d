package sim

import "math/bits"

const (
	// Buffers hold 64 bytes, or twice that, and so on. The largest takes any datagram that a gateway may send.
	smallestBufferBits = 6
	bufferSizes        = 6
	// keptBuffers bounds, for each size, what a shard that receives more than it sends holds on to.
	keptBuffers = 4096
)

// buffers are a shard's spent datagrams, by size. The one that was read last is written next, while it is still in the cache.
type buffers [bufferSizes][][]byte

func sizeClass(length int) int { return bits.Len(uint(max(length, 1)-1) >> smallestBufferBits) }

func (b *buffers) clone(datagram []byte) []byte {
	class := sizeClass(len(datagram))
	if class >= bufferSizes || len(b[class]) == 0 {
		return append(make([]byte, 0, 1<<(smallestBufferBits+class)), datagram...)
	}
	last := len(b[class]) - 1
	buffer := b[class][last]
	b[class] = b[class][:last]
	return append(buffer[:0], datagram...)
}

// recycle takes back what clone returned, in any shard.
func (b *buffers) recycle(datagram []byte) {
	if class := sizeClass(len(datagram)); class < bufferSizes && len(b[class]) < keptBuffers {
		b[class] = append(b[class], datagram)
	}
}
