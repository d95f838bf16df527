package search

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"

	"example.com/kestrel/internal/wire"
)

// Files are saved as frames: frameStart, the length of a message, the checksum of those two,
// the message, and its checksum. The length has its own so that a damaged one does not pass for a torn end.
const (
	frameStart  = 0xf5
	sumBytes    = 4
	headerBytes = 1 + 4 + sumBytes
)

var (
	errTorn    = errors.New("the file ends too soon")
	errDamaged = errors.New("the file is damaged")
)

func seal(message interface{ MarshalVT() ([]byte, error) }) []byte {
	body := wire.Encode(message)
	return append(withSum(binary.LittleEndian.AppendUint32([]byte{frameStart}, uint32(len(body)))), withSum(body)...)
}

func withSum(data []byte) []byte {
	return binary.LittleEndian.AppendUint32(data, crc32.ChecksumIEEE(data))
}

// checked returns what [withSum] was given, and whether that is intact.
func checked(summed []byte) ([]byte, bool) {
	data := summed[:len(summed)-sumBytes]
	return data, crc32.ChecksumIEEE(data) == binary.LittleEndian.Uint32(summed[len(data):])
}

// readSealed merges a file's messages, up to the first that is torn or damaged.
func readSealed(path string, into interface{ UnmarshalVT([]byte) error }) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if len(content) == 0 {
		return fmt.Errorf("%s: %w", path, errTorn)
	}
	content, err = unseal(content)
	if err = cmp.Or(into.UnmarshalVT(content), err); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func unseal(content []byte) (messages []byte, err error) {
	for len(content) > 0 {
		// A power cut can leave a file longer, without the bytes.
		if len(content) < headerBytes || len(bytes.TrimLeft(content, "\x00")) == 0 {
			return messages, errTorn
		}
		header, intact := checked(content[:headerBytes])
		if !intact {
			return messages, errDamaged
		}
		end := headerBytes + int(binary.LittleEndian.Uint32(header[1:])) + sumBytes
		if end > len(content) {
			return messages, errTorn
		}
		message, intact := checked(content[headerBytes:end])
		if !intact {
			return messages, errDamaged
		}
		messages, content = append(messages, message...), content[end:]
	}
	return messages, nil
}
