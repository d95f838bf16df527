package statuspage

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/quantity"
)

const (
	// lookupTimeout keeps a cell without a majority from holding up the page.
	lookupTimeout = 5 * time.Second
	shownHosts    = 50
)

// record is the answer to a reader's question about a key.
type record struct {
	*kestrelv1.Record
	Place *kestrelv1.LocateResponse
	Error string
}

// keyOf reads "subscribers 123" as the key of that ID in that key space. A home's name has no space.
func keyOf(text string) string {
	if space, id, found := strings.Cut(text, " "); found && !strings.Contains(space, "/") {
		return limits.SpaceKey(space, strings.TrimSpace(id))
	}
	return text
}

func (p *Page) record(ctx context.Context, key string) *record {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	got, err := p.Ownership.Get(ctx, &kestrelv1.GetRequest{Key: key})
	if err != nil {
		return &record{Error: status.Convert(err).Message()}
	}
	// The owner is worth showing even if the cell stops answering right now.
	place, _ := p.Ownership.Locate(ctx, &kestrelv1.LocateRequest{Key: key, Explain: true})
	return &record{Record: got.Record, Place: place}
}

// hosts collects the pages of a search, in place of a gRPC stream.
type hosts struct {
	grpc.ServerStream
	ctx context.Context

	Rows    []hostRow
	Summary *kestrelv1.SearchSummary
	Error   string
}

type hostRow struct {
	*kestrelv1.FoundHost
	Fields []string
}

func (p *Page) hosts(ctx context.Context, query string) *hosts {
	h := &hosts{ctx: ctx}
	if err := p.Search.Search(&kestrelv1.SearchRequest{Query: query, Limit: shownHosts}, h); err != nil {
		return &hosts{Error: status.Convert(err).Message()}
	}
	return h
}

func (h *hosts) Context() context.Context { return h.ctx }

func (h *hosts) Send(page *kestrelv1.SearchPage) error {
	h.Summary = page.Summary
	for _, host := range page.Hosts {
		row := hostRow{FoundHost: host}
		for _, name := range slices.Sorted(maps.Keys(host.Attrs)) {
			row.Fields = append(row.Fields, name+"="+quantity.FormatAttribute(name, host.Attrs[name]))
		}
		for _, name := range slices.Sorted(maps.Keys(host.Labels)) {
			row.Fields = append(row.Fields, fmt.Sprintf("%s=%q", name, host.Labels[name]))
		}
		h.Rows = append(h.Rows, row)
	}
	return nil
}
