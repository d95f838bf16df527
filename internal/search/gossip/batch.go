package gossip

import (
	"time"

	"example.com/kestrel/internal/search/clock"
	"example.com/kestrel/internal/search/groups"
	"example.com/kestrel/internal/search/query"
	"example.com/kestrel/internal/search/searchwire"
	"example.com/kestrel/internal/search/table"
)

// batch is the full set of one site's hosts in one group.
type batch struct {
	site  string
	group groups.ID
	tag   uint8
	// made is a lower bound on when the site made the batch.
	made     clock.Time
	behindMs uint32
	partial  bool
	names    query.Vocabulary
	encoded  []byte
	count    int

	// rows is decoded on the first pull: many batches are replaced before one comes.
	rows []table.Row
}

func decodeBatch(coded *searchwire.Batch, base clock.Time) *batch {
	return &batch{
		site: coded.Site, group: groups.ID(coded.Group), tag: uint8(coded.Tag), made: base.Back(coded.AgeMs), behindMs: coded.BehindMs,
		partial: coded.Partial, names: query.Vocabulary(coded.Names), encoded: coded.Rows, count: int(coded.RowCount),
	}
}

func (b *batch) encode(now clock.Time) *searchwire.Batch {
	return &searchwire.Batch{
		Site: b.site, Group: uint32(b.group), Tag: uint32(b.tag), AgeMs: now.AgeMs(b.made), BehindMs: b.behindMs,
		Partial: b.partial, Names: string(b.names), Rows: b.encoded, RowCount: uint32(b.count),
	}
}

// decoded returns the batch's rows. A batch that cannot be read becomes partial.
func (b *batch) decoded() []table.Row {
	if b.rows == nil && len(b.encoded) > 0 {
		var err error
		if b.rows, err = table.Decode(b.encoded, b.made); err != nil {
			b.partial, b.encoded = true, nil
		}
	}
	return b.rows
}

// A cut is the moment as of which a site's hosts are all known, or one of these. A later cut is better.
const (
	noCut      = clock.Never
	partialCut = clock.Never + 1
)

func (b *batch) cut() clock.Time {
	switch {
	case b == nil:
		return noCut
	case b.partial:
		return partialCut
	}
	return b.made.Back(b.behindMs)
}

// An age travels in digests and answers as one byte: a count of steps, or one of two marks.
const (
	ageStep     = 20 * time.Millisecond
	agePartial  = 254
	ageNoneHeld = 255
)

func encodeCut(cut, now clock.Time) byte {
	steps := (now.Sub(cut) + ageStep - 1) / ageStep
	switch {
	case cut == partialCut:
		return agePartial
	case steps >= agePartial:
		return ageNoneHeld
	}
	return byte(steps)
}

func decodeCut(age byte, base clock.Time) clock.Time {
	switch age {
	case ageNoneHeld:
		return noCut
	case agePartial:
		return partialCut
	}
	return base.Shift(-time.Duration(age) * ageStep)
}
