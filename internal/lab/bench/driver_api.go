package bench

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"
	"strings"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/sleep"
)

// api drives the schema's unary and server-streaming methods, over gRPC or as JSON.
type api struct {
	records kestrelv1.OwnershipClient
	hosts   kestrelv1.HostSearchClient
	session string
	mu      sync.Mutex
	fences  map[string]uint64
}

// newAPI opens a session, and renews it until ctx ends.
func newAPI(ctx context.Context, conn grpc.ClientConnInterface, name string) (*api, error) {
	a := &api{records: kestrelv1.NewOwnershipClient(conn), hosts: kestrelv1.NewHostSearchClient(conn), fences: map[string]uint64{}}
	opened, err := a.records.OpenSession(ctx, &kestrelv1.OpenSessionRequest{Name: name})
	if err != nil {
		return nil, err
	}
	a.session = opened.Session
	go func() {
		for sequence := uint64(1); ctx.Err() == nil; sequence++ {
			// If renewals fail, so do the writes that are checked.
			_, _ = a.records.Renew(ctx, &kestrelv1.RenewRequest{Session: a.session, Sequence: sequence})
			sleep.For(ctx, limits.RenewalPeriod)
		}
	}()
	return a, nil
}

func seeMessage(record *kestrelv1.Record) seen {
	return seen{record.GetKey(), record.GetVersion(), crc32.ChecksumIEEE(record.GetValue())}
}

func (a *api) acquire(ctx context.Context, key string) (uint64, error) {
	response, err := a.records.Acquire(ctx, &kestrelv1.AcquireRequest{Session: a.session, Key: key})
	a.mu.Lock()
	defer a.mu.Unlock()
	a.fences[key] = response.GetGrant().GetFence()
	return a.fences[key], err
}

func (a *api) release(ctx context.Context, key string) error { return a.handoff(ctx, key, "") }

func (a *api) handoff(ctx context.Context, key, to string) error {
	_, err := a.records.Release(ctx, &kestrelv1.ReleaseRequest{Session: a.session, Key: key, Fence: a.fences[key], To: to})
	return err
}

func (a *api) put(ctx context.Context, key string, value []byte) (uint64, error) {
	response, err := a.records.Put(ctx, &kestrelv1.PutRequest{Key: key, Fence: a.fences[key], Value: value})
	return response.GetVersion(), err
}

func (a *api) batch(ctx context.Context, keys []string, value []byte) ([]uint64, error) {
	request := &kestrelv1.BatchRequest{}
	for _, key := range keys {
		request.Mutations = append(request.Mutations, &kestrelv1.Mutation{Key: key, Fence: a.fences[key], Value: value})
	}
	response, err := a.records.Batch(ctx, request)
	return response.GetVersions(), err
}

func (a *api) get(ctx context.Context, key string) (seen, error) {
	response, err := a.records.Get(ctx, &kestrelv1.GetRequest{Key: key})
	return seeMessage(response.GetRecord()), err
}

func (a *api) list(ctx context.Context, prefix string, values bool) (records []seen, err error) {
	request := &kestrelv1.ListRequest{Prefix: prefix, Values: values}
	for {
		page, err := a.records.List(ctx, request)
		for _, record := range page.GetRecords() {
			records = append(records, seeMessage(record))
		}
		if request.After, request.ReadAt = page.GetNext(), page.GetReadAt(); request.After == "" {
			return records, err
		}
	}
}

func (a *api) watch(ctx context.Context, prefix string, after uint64, puts chan<- seen) error {
	stream, err := a.records.Watch(ctx, &kestrelv1.WatchRequest{Prefix: prefix, After: &after})
	for err == nil {
		var page *kestrelv1.WatchResponse
		page, err = stream.Recv()
		for _, change := range page.GetChanges() {
			if change.Kind == kestrelv1.Change_PUT {
				puts <- seeMessage(change.Record)
			}
		}
	}
	return err
}

func (a *api) search(ctx context.Context, query string, limit int) (hosts []string, err error) {
	stream, err := a.hosts.Search(ctx, &kestrelv1.SearchRequest{Query: query, Limit: uint32(limit)})
	for err == nil {
		var page *kestrelv1.SearchPage
		page, err = stream.Recv()
		if page.GetSummary().GetIncomplete() {
			return nil, errIncomplete
		}
		for _, host := range page.GetHosts() {
			hosts = append(hosts, host.Id)
		}
	}
	if errors.Is(err, io.EOF) {
		return hosts, nil
	}
	return nil, err
}

// jsonConn makes the generated clients speak HTTP/JSON.
type jsonConn struct {
	http *http.Client
	url  string
}

func (c jsonConn) post(ctx context.Context, method string, message any) (io.ReadCloser, error) {
	body, err := protojson.Marshal(message.(proto.Message))
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url+"/v1/"+strings.TrimPrefix(method, "/kestrel.v1."), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		failure, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s: %s %s", method, response.Status, failure)
	}
	return response.Body, nil
}

func (c jsonConn) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	body, err := c.post(ctx, method, request)
	if err != nil {
		return err
	}
	defer body.Close()
	encoded, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return protojson.Unmarshal(encoded, response.(proto.Message))
}

func (c jsonConn) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &jsonStream{post: func(request any) (io.ReadCloser, error) { return c.post(ctx, method, request) }}, nil
}

// jsonStream has the methods that a generated server-streaming call uses.
type jsonStream struct {
	grpc.ClientStream
	post  func(request any) (io.ReadCloser, error)
	body  io.ReadCloser
	lines *json.Decoder
}

func (s *jsonStream) SendMsg(request any) (err error) {
	s.body, err = s.post(request)
	s.lines = json.NewDecoder(s.body)
	return err
}

func (s *jsonStream) CloseSend() error { return nil }

func (s *jsonStream) RecvMsg(response any) error {
	var line struct{ Result, Error json.RawMessage }
	err := s.lines.Decode(&line)
	if line.Error != nil {
		err = errors.New(string(line.Error))
	}
	if err != nil {
		_ = s.body.Close()
		return err
	}
	return protojson.Unmarshal(line.Result, response.(proto.Message))
}
