package client

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
)

const (
	// pipedBytes is the largest request that goes by a stream. A larger one costs little more as a call of its own.
	pipedBytes = 2 << 10
	// pipeLife is how long a stream stays open without a report.
	pipeLife = 3 * ReportInterval
	// pipeRetry is how long a node that gave no stream is not asked for another.
	pipeRetry = 30 * time.Second
)

var errNotPiped = errors.New("the request was not sent")

// reportPipe is the stream by which a steady reporter spares its node a call each second. It carries one request
// at a time. Whatever it has not sent goes as a call of its own, so it only ever saves work.
type reportPipe struct {
	mu     sync.Mutex
	stream grpc.BidiStreamingClient[kestrelv1.ReportRequest, kestrelv1.ReportResponse]
	end    context.CancelFunc
	idle   *time.Timer
	// used is when the last report was offered, and refused when the node last gave no stream.
	used, refused time.Time
}

// call returns [errNotPiped] if the node has not been sent the request.
func (p *reportPipe) call(ctx context.Context, conn *grpc.ClientConn, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	if len(request.Compact) == 0 || len(request.Compact) > pipedBytes || ctx.Err() != nil || !p.mu.TryLock() {
		return nil, errNotPiped
	}
	defer p.mu.Unlock()
	steady := time.Since(p.used) < pipeLife
	p.used = time.Now()
	if p.stream != nil && !p.idle.Stop() {
		p.close()
	}
	if p.stream == nil && (!steady || time.Since(p.refused) < pipeRetry || !p.open(ctx, conn)) {
		return nil, errNotPiped
	}
	keep := context.AfterFunc(ctx, p.end)
	response, err := p.exchange(request)
	if cancelled := !keep(); cancelled || err != nil {
		p.close()
		if cancelled && err != nil {
			err = status.FromContextError(ctx.Err()).Err()
		}
		return response, err
	}
	p.idle = time.AfterFunc(pipeLife, p.end)
	return response, nil
}

func (p *reportPipe) exchange(request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	if p.stream.Send(request) != nil {
		return nil, errNotPiped
	}
	return p.stream.Recv()
}

// open tries the stream with an empty request, so that a node which has none to give fails no report.
func (p *reportPipe) open(ctx context.Context, conn *grpc.ClientConn) bool {
	life, end := context.WithCancel(context.Background())
	defer context.AfterFunc(ctx, end)()
	var err error
	p.end = end
	if p.stream, err = kestrelv1.NewHostSearchClient(conn).Reports(life, generatedCodec); err == nil {
		_, err = p.exchange(&kestrelv1.ReportRequest{})
	}
	if err != nil {
		p.close()
		p.refused = time.Now()
	}
	return err == nil
}

func (p *reportPipe) close() {
	p.end()
	p.stream = nil
}
