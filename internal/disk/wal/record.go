package wal

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"google.golang.org/protobuf/encoding/protowire"
)

const (
	headerBytes = 8
	// Padding has the form of a protobuf field that no record has, because release 0.6.0 decodes it along with the record.
	// Its tag and its length take two bytes each.
	paddingField      = 2047
	leastPaddingBytes = 4
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Record encodes itself, backwards from the end of a buffer of its size. It must not be empty.
type Record interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// next returns nil at zeros, and at a record that is torn or damaged.
func next(data []byte) (record, rest []byte) {
	if record = payload(data); record == nil || !intact(data, record) {
		return nil, nil
	}
	return record, data[headerBytes+len(record):]
}

// payload is what a header at the start of data describes, or nil.
func payload(data []byte) []byte {
	if len(data) < headerBytes {
		return nil
	}
	length, body := int64(binary.LittleEndian.Uint32(data)), data[headerBytes:]
	if length == 0 || length > int64(len(body)) {
		return nil
	}
	return body[:length]
}

func intact(header, record []byte) bool {
	return crc32.Checksum(record, castagnoli) == binary.LittleEndian.Uint32(header[4:])
}

// appendRecord needs a buffer that has the capacity.
func appendRecord(buffer []byte, record Record) ([]byte, error) {
	start := len(buffer)
	buffer = buffer[:start+headerBytes+record.SizeVT()]
	body := buffer[start+headerBytes:]
	_, err := record.MarshalToSizedBufferVT(body)
	binary.LittleEndian.PutUint32(buffer[start:], uint32(len(body)))
	binary.LittleEndian.PutUint32(buffer[start+4:], crc32.Checksum(body, castagnoli))
	return buffer, err
}

// visitAll returns where the last record ends that the visitor took.
func visitAll(segment Segment, data []byte, visit func(Segment, []byte) error) (end int, _ error) {
	for record, rest := next(data); record != nil; record, rest = next(rest) {
		if err := visit(segment, unpadded(record)); errors.Is(err, ErrStale) {
			break
		} else if err != nil {
			return end, err
		}
		end = len(data) - len(rest)
	}
	return end, nil
}

// padded is a record with so many bytes of padding before it.
type padded struct {
	Record
	bytes int
}

func (p padded) SizeVT() int { return p.bytes + p.Record.SizeVT() }

func (p padded) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	zeros := p.bytes - leastPaddingBytes
	tag := len(protowire.AppendTag(buffer[:0], paddingField, protowire.BytesType))
	buffer[tag], buffer[tag+1] = byte(zeros)|0x80, byte(zeros>>7)
	clear(buffer[leastPaddingBytes:p.bytes])
	_, err := p.Record.MarshalToSizedBufferVT(buffer[p.bytes:])
	return len(buffer), err
}

func unpadded(record []byte) []byte {
	if field, kind, length := protowire.ConsumeField(record); field == paddingField && kind == protowire.BytesType {
		return record[length:]
	}
	return record
}
