package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"

	"example.com/kestrel/client"
)

// A subscriber's live usage is known only where its traffic flows. Any controller takes the question, and sends it on to that one.

// meter gives the usage of a subscriber that this controller serves.
type meter struct {
	lease     *client.Lease
	usedBytes func() uint64
}

var errNotServed = errors.New("the subscriber's controller does not serve it yet: try again")

// usage answers for a subscriber that is served here, and otherwise redirects to its owner.
func (c *Controller) usage(w http.ResponseWriter, r *http.Request) error {
	id, err := ParseID(r.PathValue("id"))
	if err != nil {
		return err
	}
	// The route that led here was only a hint, so the lease decides.
	if found, ok := c.meters.Load(id); ok && found.(*meter).lease.Err() == nil {
		_, err := fmt.Fprintln(w, found.(*meter).usedBytes())
		return err
	}
	route, err := c.router.Owner(r.Context(), id.sessionKey())
	if err == nil && route.Address == c.address {
		route, err = c.router.Reroute(r.Context(), id.sessionKey(), route.Fence)
	}
	if err != nil {
		return err
	}
	if route.Address == c.address || route.Address == "" {
		return errNotServed
	}
	owner := url.URL{Scheme: "http", Host: route.Address, Path: r.URL.Path}
	http.Redirect(w, r, owner.String(), http.StatusTemporaryRedirect)
	return nil
}
