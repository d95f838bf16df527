package testnet

import "time"

const (
	// tick is the router's resolution. A busy worker wakes once a tick, not once a packet.
	tick = time.Millisecond

	blockBytes = 1 << 20
	// maxBlocks bounds what one worker holds in flight. Beyond it packets count as Overflow.
	maxBlocks = 512
)

// block holds many frames, and is used again when the last has been delivered.
type block struct {
	bytes  []byte
	frames int
}

type parcel struct {
	frame frame
	block *block
	to    endpoint
}

// flight holds the packets that are between regions, by the tick in which they are due. Once it
// has grown to the load it allocates next to nothing, so the collector rarely runs.
type flight struct {
	due     map[int64][]parcel
	next    int64 // Nothing is due before this tick.
	spare   [][]parcel
	filling *block
	free    []*block
	blocks  int
}

// add copies a frame in, and reports whether there was room.
func (f *flight) add(packet frame, to endpoint, due int64) bool {
	if f.filling == nil || len(f.filling.bytes)+len(packet) > blockBytes {
		if f.filling = f.emptyBlock(); f.filling == nil {
			return false
		}
	}
	b := f.filling
	start := len(b.bytes)
	b.bytes = append(b.bytes, packet...)
	b.frames++

	if len(f.due) == 0 || due < f.next {
		f.next = due
	}
	parcels, ok := f.due[due]
	if last := len(f.spare) - 1; !ok && last >= 0 {
		parcels, f.spare = f.spare[last], f.spare[:last]
	}
	f.due[due] = append(parcels, parcel{frame: b.bytes[start:], block: b, to: to})
	return true
}

func (f *flight) emptyBlock() (b *block) {
	if last := len(f.free) - 1; last >= 0 {
		b, f.free = f.free[last], f.free[:last]
	} else if f.blocks < maxBlocks {
		f.blocks++
		b = &block{bytes: make([]byte, 0, blockBytes)}
	}
	return b
}

// earliest is the tick in which the next packet is due, if there is one.
func (f *flight) earliest() (int64, bool) {
	if len(f.due) == 0 {
		return 0, false
	}
	for f.due[f.next] == nil {
		f.next++
	}
	return f.next, true
}

// land hands over the packets of one tick in the order in which they were added.
func (f *flight) land(due int64, deliver func(frame, endpoint)) {
	parcels := f.due[due]
	for _, p := range parcels {
		deliver(p.frame, p.to)
		if p.block.frames--; p.block.frames == 0 {
			p.block.bytes = p.block.bytes[:0]
			if p.block != f.filling {
				f.free = append(f.free, p.block)
			}
		}
	}
	delete(f.due, due)
	f.spare = append(f.spare, parcels[:0])
}
