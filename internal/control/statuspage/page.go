// Package statuspage serves the read-only page at /. It is rendered on the node and works without
// scripts; one small script keeps it current. It shows no record's value.
package statuspage

import (
	"context"
	"embed"
	"net/http"
	"strings"
	"sync"

	"google.golang.org/grpc/status"
	"maragu.dev/gomponents"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/net/auth"
)

//go:embed assets
var files embed.FS

// Page is what the page is made from.
type Page struct {
	Admin     kestrelv1.AdminServer
	Ownership kestrelv1.OwnershipServer
	Search    kestrelv1.HostSearchServer
}

// Register adds the page and its assets to a mux whose requests carry an identity.
func (p *Page) Register(mux *http.ServeMux) {
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { p.serve(w, r, (*view).page) })
	mux.HandleFunc("GET /live", func(w http.ResponseWriter, r *http.Request) { p.serve(w, r, (*view).live) })
	mux.Handle("GET /assets/", http.FileServerFS(files))
}

// view is what the page shows.
type view struct {
	*kestrelv1.StatusResponse
	// Region, Key and Query are what the reader asked for.
	Region, Key, Query string
	Shown              []*kestrelv1.GroupStatus
	Hidden             int
	Totals             totals
	Record             *record
	Hosts              *hosts
}

type totals struct{ Sites, Cells, Records, Orphans, FailoverRecords int }

func (p *Page) serve(w http.ResponseWriter, r *http.Request, part func(*view) gomponents.Node) {
	ctx := r.Context()
	if err := auth.From(ctx).MayView(); err != nil {
		http.Error(w, status.Convert(err).Message(), http.StatusForbidden)
		return
	}
	form := r.URL.Query()
	v, err := p.gather(ctx, &view{Region: form.Get("region"), Key: keyOf(strings.TrimSpace(form.Get("key"))), Query: strings.TrimSpace(form.Get("query"))})
	if err != nil {
		http.Error(w, status.Convert(err).Message(), http.StatusNotFound)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
	w.Header().Set("Cache-Control", "no-store")
	_ = part(v).Render(w) // The reader has left.
}

func (p *Page) gather(ctx context.Context, v *view) (_ *view, err error) {
	var lookups sync.WaitGroup
	if v.Key != "" {
		lookups.Go(func() { v.Record = p.record(ctx, v.Key) })
	}
	v.StatusResponse, err = p.Admin.Status(ctx, &kestrelv1.StatusRequest{Region: v.Region})
	// Hosts are searched last, so that their reports do not age while the page waits.
	lookups.Wait()
	if err != nil {
		return nil, err
	}
	if v.Query != "" {
		v.Hosts = p.hosts(ctx, v.Query)
	}
	v.Shown, v.Hidden = overview.Notable(v.Groups, v.Region)
	for _, region := range v.Regions {
		v.Totals.Sites += len(region.Sites)
	}
	for _, g := range v.Groups {
		if g.Kind == kestrelv1.GroupStatus_CELL {
			v.Totals.Cells++
		}
		v.Totals.Records += int(g.Records)
		v.Totals.Orphans += int(g.Orphans)
		v.Totals.FailoverRecords += int(g.FailoverRecords)
	}
	return v, nil
}
