package lease

import "github.com/gammazero/deque"

const fifoBlockItems = 64

// fifo is a queue that grows by small blocks. A ring would copy all that it holds, into fresh pages,
// just when a failover doubles its length.
type fifo[T any] struct {
	blocks deque.Deque[*[fifoBlockItems]T]
	// first is the place of the first item in the first block.
	first, length int
	spare         *[fifoBlockItems]T
}

func (f *fifo[T]) len() int { return f.length }

func (f *fifo[T]) at(i int) *T {
	i += f.first
	return &f.blocks.At(i / fifoBlockItems)[i%fifoBlockItems]
}

func (f *fifo[T]) push(item T) {
	if f.first+f.length == f.blocks.Len()*fifoBlockItems {
		if f.spare == nil {
			f.spare = new([fifoBlockItems]T)
		}
		f.blocks.PushBack(f.spare)
		f.spare = nil
	}
	*f.at(f.length) = item
	f.length++
}

func (f *fifo[T]) pop() (item T) {
	place := f.at(0)
	item, *place = *place, item
	if f.first, f.length = f.first+1, f.length-1; f.first == fifoBlockItems {
		f.first, f.spare = 0, f.blocks.PopFront()
	}
	return item
}
