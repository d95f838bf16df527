package gossip

import (
	"time"

	"example.com/kestrel/internal/core/search/groups"
	"example.com/kestrel/internal/core/search/query"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/handover"
	"example.com/kestrel/internal/shared/table"
	"example.com/kestrel/internal/wire/searchwire"
)

// batch is the full set of one site's hosts.
type batch struct {
	site string
	tag  uint8
	// made is a lower bound on when the site made the batch.
	made     clock.Time
	behindMs uint32
	partial  bool
	silent   handover.Silent
	names    query.Vocabulary
	encoded  []byte
	// roll is nil while the site waits for the hosts of its last run.
	roll *uint64

	// A member decodes the rows, and files those of each block by group.
	blocks []table.Block
	filed  []table.Set
	// shared has the members that are not sent the batch again before sharedUntil.
	shared      []string
	sharedUntil clock.Time
}

func decodeBatch(coded *searchwire.Batch, base clock.Time) *batch {
	return &batch{
		site: coded.Site, tag: uint8(coded.Tag), made: base.Back(coded.AgeMs), behindMs: coded.BehindMs,
		partial: coded.Partial, names: query.Vocabulary(coded.Names), encoded: coded.Rows, roll: coded.Roll,
		silent: handover.Silent{Host: coded.SilentHost, Hosts: coded.SilentHosts},
	}
}

func (b *batch) encode(now clock.Time) *searchwire.Batch {
	return &searchwire.Batch{
		Site: b.site, Tag: uint32(b.tag), AgeMs: now.AgeMs(b.made), BehindMs: b.behindMs,
		Partial: b.partial, Names: string(b.names), Rows: b.encoded, Roll: b.roll,
		SilentHost: b.silent.Host, SilentHosts: b.silent.Hosts,
	}
}

// file makes a batch ready for pulls. One that cannot be read becomes partial.
func (b *batch) file(layout *groups.Layout) {
	var err error
	if b.blocks, err = table.DecodeBlocks(b.encoded, b.made); err != nil {
		b.partial, b.encoded = true, nil
	}
	b.filed = make([]table.Set, 0, len(b.blocks)*len(layout.Groups))
	for i := range b.blocks {
		b.filed = layout.File(b.filed, &b.blocks[i])
	}
}

// An age travels in digests as one byte: a count of steps, or a mark.
const (
	ageStep     = 20 * time.Millisecond
	ageNoneHeld = 255
)

func encodeAge(made, now clock.Time) byte {
	return byte(min((now.Sub(made)+ageStep-1)/ageStep, ageNoneHeld))
}
