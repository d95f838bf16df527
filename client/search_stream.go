package client

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/table"
)

// searchStream is one node's answer, as far as it has come.
type searchStream struct {
	from  grpc.ServerStreamingClient[kestrelv1.SearchPage]
	pages [][]table.Row
	rows  int
	ended bool
	// sum has the attributes that the request adds up.
	sum []string
	// summary is that of the last page, and written a lower bound on when the node wrote that.
	summary       *kestrelv1.SearchSummary
	sent, written clock.Time
}

// openSearch returns once it has the first page.
func openSearch(ctx context.Context, find nodeFinder, request *kestrelv1.SearchRequest) (*searchStream, error) {
	// Connecting first keeps the wait for a node out of the ages.
	node, err := find(ctx)
	if err != nil {
		return nil, err
	}
	s, request := &searchStream{sent: clock.Now(), sum: request.Sum}, proto.CloneOf(request)
	request.DateUs = time.Now().UnixMicro()
	if s.from, err = kestrelv1.NewHostSearchClient(node.data).Search(ctx, request, generatedCodec); err != nil {
		return nil, ReadError(err)
	}
	return s, s.receive()
}

// receive adds a page, or ends the stream.
func (s *searchStream) receive() error {
	page, err := s.from.Recv()
	if s.ended = errors.Is(err, io.EOF); s.ended {
		if s.summary == nil {
			return failf(ErrRefused, "the node's answer has no summary")
		}
		return nil
	} else if err != nil {
		return ReadError(err)
	}
	s.summary, s.written = page.Summary, s.sent.Shift(time.Duration(page.WaitedUs)*time.Microsecond)
	rows, err := table.Decode(page.Compact, s.written)
	if err != nil {
		return failf(ErrRefused, "the node's answer: %v", err)
	}
	s.pages, s.rows = append(s.pages, rows), s.rows+len(rows)
	return nil
}
