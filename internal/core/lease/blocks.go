package lease

import (
	"encoding/binary"
	"errors"
	"iter"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/wire"
)

// A block is events as a site keeps them. It is encoded by hand, since a generated encoder would need two
// messages made for each write at each replica. Numbers are varints, and text comes after its length.
//
//	event: kind and flags | version | fence | key | owner | value | if labelled: bundle | pool | with a heritage: origin | holder
//	       | with an expiry: its two times | the cause of a delete | if dated: Unix milliseconds | if it has one: the owner's address
//	       | if it has any: its aliases
//
// Only the first event of a batch is dated. Entries before format 8 leave no dates, expiries, addresses or aliases.
const (
	kindMask     = 0x03
	expiryFlag   = 0x04
	datedFlag    = 0x08
	joinedFlag   = 0x10
	labelledFlag = 0x20
	heritageFlag = 0x40
	addressFlag  = 0x80
	// The next two bits are its naming.
	namingShift = 8
	// A block ends with the first batch that takes it past this size.
	blockBytes = 128 << 10
)

var errMalformedBlock = errors.New("a block of past changes is malformed")

func encodeBlocks(passages []*passage) iter.Seq[replica.ChangeBlock] {
	return func(yield func(replica.ChangeBlock) bool) {
		data := make([]byte, 0, 2*blockBytes)
		for _, p := range passages {
			after := p.after
			for next := 1; next <= p.events.len(); next++ {
				data = p.events.at(next - 1).appendTo(data)
				if next < p.events.len() && (len(data) < blockBytes || p.events.at(next).joined) {
					continue
				}
				last := p.after + uint64(next)
				if !yield(replica.ChangeBlock{Topic: p.home, After: after, Last: last, Data: data}) {
					return
				}
				after, data = last, data[:0]
			}
		}
	}
}

func (e *event) appendTo(data []byte) []byte {
	flags := byte(e.kind)
	if e.joined {
		flags |= joinedFlag
	}
	if e.bundle != "" || e.pool != "" {
		flags |= labelledFlag
	}
	if e.heritage != nil {
		flags |= heritageFlag
	}
	if e.expiry.set() {
		flags |= expiryFlag
	}
	if e.atMs != 0 && !e.joined {
		flags |= datedFlag
	}
	if e.address != "" {
		flags |= addressFlag
	}
	data = binary.AppendUvarint(data, uint64(flags)|uint64(e.naming)<<namingShift)
	data = binary.AppendUvarint(data, e.version)
	data = binary.AppendUvarint(data, uint64(e.fence))
	data = appendText(data, e.key)
	data = appendText(data, e.owner)
	data = appendText(data, e.value)
	if flags&labelledFlag != 0 {
		data = appendText(data, e.bundle)
		data = appendText(data, e.pool)
	}
	if e.heritage != nil {
		data = appendText(data, e.heritage.origin)
		data = binary.AppendUvarint(data, uint64(e.heritage.holder))
	}
	if flags&expiryFlag != 0 {
		data = appendNumbers(data, uint64(e.expiry.unowned), uint64(e.expiry.unwritten), uint64(e.expired))
	}
	if flags&datedFlag != 0 {
		data = binary.AppendUvarint(data, uint64(e.atMs))
	}
	if e.address != "" {
		data = appendText(data, e.address)
	}
	if e.naming == aliased {
		data = appendText(data, string(*e.listing))
	}
	return data
}

func appendText[T string | []byte](data []byte, text T) []byte {
	return append(binary.AppendUvarint(data, uint64(len(text))), text...)
}

// ReadBlock answers a query from a block that has its next event. The values share the block's memory.
func ReadBlock(block replica.ChangeBlock, query *wire.WatchQuery, maxBytes int) (*wire.Answer, error) {
	var events fifo[event]
	in := blockReader{rest: block.Data}
	for len(in.rest) > 0 {
		flags := in.number()
		e := event{kind: wire.Event_Kind(flags & kindMask), joined: flags&joinedFlag != 0}
		e.version = in.number()
		e.fence = Fence(in.number())
		e.key = string(in.text())
		e.owner = string(in.text())
		e.value = in.text()
		if flags&labelledFlag != 0 {
			e.bundle, e.pool = string(in.text()), string(in.text())
		}
		if flags&heritageFlag != 0 {
			e.heritage = &heritage{origin: string(in.text()), holder: SessionID(in.number())}
		}
		if flags&expiryFlag != 0 {
			e.expiry, e.expired = expiry{uint32(in.number()), uint32(in.number())}, uint8(in.number())
		}
		if flags&datedFlag != 0 {
			e.atMs = int64(in.number())
		} else if e.joined && events.len() > 0 {
			e.atMs = events.at(events.len() - 1).atMs
		}
		if flags&addressFlag != 0 {
			e.address = string(in.text())
		}
		if e.naming = naming(flags >> namingShift); e.naming == aliased {
			e.listing = new(listing(in.text()))
		}
		events.push(e)
	}
	if in.malformed || uint64(events.len()) != block.Last-block.After {
		return nil, errMalformedBlock
	}
	return eventPage(&events, block.After, query, maxBytes), nil
}

type blockReader struct {
	rest      []byte
	malformed bool
}

func (r *blockReader) number() uint64 {
	number, length := binary.Uvarint(r.rest)
	if length <= 0 {
		r.rest, r.malformed = nil, true
		return 0
	}
	r.rest = r.rest[length:]
	return number
}

func (r *blockReader) text() (text []byte) {
	length := r.number()
	if length > uint64(len(r.rest)) {
		r.rest, r.malformed = nil, true
		return nil
	}
	text, r.rest = r.rest[:length], r.rest[length:]
	return text
}
