package record

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"
)

const (
	blockHeaderBytes = 8
	maxBlockBytes    = 256 << 20
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)

	// All writers and readers share these, because a search makes thousands of tiny records.
	compressor = sync.OnceValues(func() (*zstd.Encoder, error) {
		return zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(fullBlockBytes))
	})
	decompressor = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderMaxMemory(maxBlockBytes))
	})
)

func writeBlock(out io.Writer, class byte, events []byte) error {
	encoder, err := compressor()
	if err != nil {
		return err
	}
	block := make([]byte, blockHeaderBytes, blockHeaderBytes+len(events))
	block = encoder.EncodeAll(events, append(block, class))
	binary.LittleEndian.PutUint32(block, uint32(len(block)-blockHeaderBytes))
	binary.LittleEndian.PutUint32(block[4:], crc32.Checksum(block[blockHeaderBytes:], castagnoli))
	_, err = out.Write(block)
	return err
}

// readBlock reuses buffer. It takes damage, such as a power cut leaves, for the end.
func readBlock(in io.Reader, buffer []byte) ([]byte, error) {
	var header [blockHeaderBytes]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return nil, err
	}
	length := binary.LittleEndian.Uint32(header[:])
	if length == 0 || length > maxBlockBytes {
		return nil, io.ErrUnexpectedEOF
	}
	block := slices.Grow(buffer[:0], int(length))[:length]
	if _, err := io.ReadFull(in, block); err != nil {
		return nil, err
	}
	if crc32.Checksum(block, castagnoli) != binary.LittleEndian.Uint32(header[4:]) {
		return nil, io.ErrUnexpectedEOF
	}
	return block, nil
}

// unpack returns the events of a block, in buffer.
func unpack(block, buffer []byte) ([]byte, error) {
	decoder, err := decompressor()
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(block[1:], buffer[:0])
}
