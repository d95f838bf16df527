package store

import (
	"encoding/binary"
	"errors"
	"io"
	"os"

	"github.com/cespare/xxhash/v2"
)

const wordBytes = 8

// writeWords overwrites the start of a file with some numbers and their hash.
func writeWords(file *os.File, words ...uint64) error {
	var content []byte
	for _, word := range words {
		content = binary.LittleEndian.AppendUint64(content, word)
	}
	_, err := file.WriteAt(binary.LittleEndian.AppendUint64(content, xxhash.Sum64(content)), 0)
	return err
}

// readWords reports whether the file has that many numbers intact, and sets none otherwise.
func readWords(file *os.File, words ...*uint64) (intact bool, err error) {
	hashAt := len(words) * wordBytes
	content := make([]byte, hashAt+wordBytes)
	if _, err := file.ReadAt(content, 0); err != nil && !errors.Is(err, io.EOF) {
		return false, err
	}
	if xxhash.Sum64(content[:hashAt]) != binary.LittleEndian.Uint64(content[hashAt:]) {
		return false, nil
	}
	for i, word := range words {
		*word = binary.LittleEndian.Uint64(content[i*wordBytes:])
	}
	return true, nil
}
