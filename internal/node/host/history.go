package host

import (
	"iter"
	"path/filepath"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"example.com/kestrel/internal/core/cell"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/archive"
	"example.com/kestrel/internal/net/transport"
	"example.com/kestrel/internal/wire"
)

const (
	historyDir = "history"
	// Requests for history are served one at a time, and past so many that wait the site is busy.
	maxHistoryRequests = 256
	// One answer reads at most so many blocks, however little of them is under its prefix.
	maxBlocksRead = 16
)

// history serves past changes to other nodes. It reads the disk outside the replicas' loops, so no write waits for that.
type history struct {
	host    *Host
	archive *archive.Archive
	// waiting and reading hold a token for each request that does so.
	waiting, reading chan struct{}
}

func newHistory(h *Host) *history {
	kept := archive.New(filepath.Join(h.DataDir, historyDir), h.HistoryBytes, h.Logger)
	h.resources.disk.Lend(kept.Fit)
	promauto.With(h.Metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "kestrel_history_bytes", Help: "What the past changes that this node keeps for feeds take of history_size.",
	}, func() float64 { return float64(kept.Used()) })
	return &history{host: h, archive: kept, waiting: make(chan struct{}, maxHistoryRequests), reading: make(chan struct{}, 1)}
}

func (r *runner) savePast(blocks iter.Seq[replica.ChangeBlock]) {
	r.host.history.archive.Save(r.id, blocks)
}

// saveLastChanges is for a replica that has left its cell, and so will have neither another checkpoint nor a replay.
func (r *runner) saveLastChanges() {
	if c, isCell := r.core.(*cell.Cell); isCell {
		if blocks := c.LastChanges(); blocks != nil {
			r.savePast(blocks)
		}
	}
}

func (y *history) receive(from string, payload []byte) {
	request := &wire.HistoryRequest{}
	if request.UnmarshalVT(payload) != nil || request.Query == nil || request.MaxBytes == 0 {
		return
	}
	reply := func(answer *wire.Answer) {
		sender{y.host}.send(from, transport.LaneBulk, transport.KindHistoryReply, &wire.HistoryReply{Id: request.Id, Cell: request.Cell, Answer: answer})
	}
	select {
	case y.waiting <- struct{}{}:
	default:
		reply(nil)
		return
	}
	go func() {
		y.reading <- struct{}{}
		reply(y.answer(request))
		<-y.reading
		<-y.waiting
	}()
}

// answer returns nil if the site is busy, as it is while a failover needs the machine, or as it stops.
func (y *history) answer(request *wire.HistoryRequest) *wire.Answer {
	h := y.host
	if h.resources.hushed() {
		return nil
	}
	if saved := y.readDisk(request); saved != nil {
		return saved
	}
	unsaved := y.readReplica(request)
	if unsaved.GetCode() != wire.Code_COMPACTED {
		return unsaved
	}
	// A checkpoint, or the replica's removal, may have moved the changes to the disk between the two looks.
	if saved := y.readDisk(request); saved != nil {
		return saved
	}
	return unsaved
}

// readReplica returns nil if the replica cannot be asked now.
func (y *history) readReplica(request *wire.HistoryRequest) *wire.Answer {
	h := y.host
	h.mu.RLock()
	r, closed := h.runners[group.ID(request.Cell)], h.closed
	h.mu.RUnlock()
	switch {
	case closed:
		return nil
	case r == nil:
		return &wire.Answer{Code: wire.Code_COMPACTED}
	}
	return askCell(r, func(c *cell.Cell) *wire.Answer { return c.Past(request.Query, int(request.MaxBytes)) })
}

// readDisk returns nil unless the archive has the next change.
func (y *history) readDisk(request *wire.HistoryRequest) (answer *wire.Answer) {
	query := &wire.WatchQuery{Prefix: request.Query.Prefix, After: request.Query.After, Whole: request.Query.Whole}
	home, _, _ := strings.Cut(query.Prefix, "/")
	bytesLeft := int(request.MaxBytes)
	for range maxBlocksRead {
		block, found := y.archive.Next(group.ID(request.Cell), home, query.After)
		if !found {
			break
		}
		page, err := lease.ReadBlock(block, query, bytesLeft)
		if err != nil {
			y.host.Logger.Warn("cannot read past changes", "home", home, "error", err)
			break
		}
		bytesLeft -= page.SizeVT()
		full := page.More || bytesLeft <= 0
		if answer == nil {
			answer = &wire.Answer{NeedsBytes: page.NeedsBytes}
		}
		answer.Events = append(answer.Events, page.Events...)
		answer.Position, query.After = page.Position, page.Position
		if full {
			break
		}
	}
	return answer
}
