package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"example.com/kestrel/client"
)

const maxProfileBytes = 64 << 10

// api is what the site's access network and its operators call.
func api(c *Controller) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("POST /subscribers/{id}", withProfile(c.Provision))
	mux.Handle("PUT /subscribers/{id}", withProfile(c.Change))
	mux.Handle("PUT /sessions/{id}", withID(c.Attach))
	mux.HandleFunc("GET /sessions/{id}/usage", func(w http.ResponseWriter, r *http.Request) {
		if err := c.usage(w, r); err != nil {
			fail(w, err)
		}
	})
	mux.HandleFunc("GET /identities/{identity}", c.identify)
	mux.Handle("DELETE /sessions/{id}", withID(c.Detach))
	mux.Handle("POST /retire/{successor}", call(func(r *http.Request) error { return c.Retire(r.Context(), r.PathValue("successor")) }))
	return mux
}

func withID(do func(context.Context, ID) error) call {
	return func(r *http.Request) error {
		id, err := ParseID(r.PathValue("id"))
		if err != nil {
			return err
		}
		return do(r.Context(), id)
	}
}

func withProfile(do func(context.Context, ID, Profile) error) call {
	return func(r *http.Request) error {
		body, readErr := io.ReadAll(r.Body)
		profile, err := decode[Profile](body)
		if err = errors.Join(readErr, err); err != nil {
			return fmt.Errorf("%w: %w", client.ErrInvalid, err)
		}
		if len(profile.Chain) > maxHops {
			return fmt.Errorf("%w: a chain has at most %d hops", client.ErrInvalid, maxHops)
		}
		return withID(func(ctx context.Context, id ID) error { return do(ctx, id, profile) })(r)
	}
}

type call func(*http.Request) error

func (c call) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Body = http.MaxBytesReader(w, r.Body, maxProfileBytes)
	if err := c(r); err != nil {
		fail(w, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func fail(w http.ResponseWriter, err error) {
	switch {
	case errors.Is(err, client.ErrInvalid):
		http.Error(w, err.Error(), http.StatusBadRequest)
	case errors.Is(err, client.ErrNotFound):
		http.Error(w, err.Error(), http.StatusNotFound)
	case errors.Is(err, client.ErrExists), errors.Is(err, client.ErrAliasTaken):
		http.Error(w, err.Error(), http.StatusConflict)
	case errors.Is(err, client.ErrUnknown):
		http.Error(w, err.Error(), http.StatusGatewayTimeout) // It may have been done.
	default:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	}
}
