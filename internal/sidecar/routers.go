package sidecar

import (
	"context"
	"fmt"
	"sync"
	"time"

	"example.com/kestrel/client"
)

const (
	// A sidecar has at most mostRouters. Each outlasts the last connection that has used it by routerLingers.
	mostRouters   = 64
	routerLingers = 30 * time.Second
)

// routers has one router for each prefix, which all the programs share. It is safe for concurrent use.
type routers struct {
	mu       sync.Mutex
	byPrefix map[string]*sharedRouter
}

type sharedRouter struct {
	*client.Router
	users map[*connection]bool
}

// of returns a prefix's router, and keeps that for a connection.
func (all *routers) of(c *connection, prefix string) (*client.Router, error) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.byPrefix[prefix]
	// One that was refused starts again, since the certificate or the homes may have changed.
	if r == nil || r.Err() != nil {
		if r == nil && len(all.byPrefix) >= mostRouters {
			return nil, fmt.Errorf("%w: the sidecar has %d routers, which is the limit", client.ErrRefused, mostRouters)
		}
		started, err := c.Client.Router(prefix)
		if err != nil {
			return nil, err
		}
		if all.byPrefix == nil {
			all.byPrefix = map[string]*sharedRouter{}
		}
		if r == nil {
			r = &sharedRouter{users: map[*connection]bool{}}
		}
		r.Router, all.byPrefix[prefix] = started, r
	}
	if !r.users[c] {
		r.users[c] = true
		context.AfterFunc(c.life, func() { time.AfterFunc(routerLingers, func() { all.leave(c, prefix) }) })
	}
	return r.Router, nil
}

func (all *routers) leave(c *connection, prefix string) {
	all.mu.Lock()
	defer all.mu.Unlock()
	r := all.byPrefix[prefix]
	if delete(r.users, c); len(r.users) == 0 {
		r.Close()
		delete(all.byPrefix, prefix)
	}
}

func (c *connection) router(ctx context.Context, r *request) (any, error) {
	router, err := c.routers.of(c, r.Prefix)
	if err != nil {
		return nil, err
	}
	if r.Wait {
		ctx, cancel := context.WithTimeout(ctx, c.Timeout)
		defer cancel()
		err = router.Wait(ctx)
	}
	return object{"behind": router.Behind()}, err
}

type route struct {
	Owner   string       `json:"owner"`
	Address string       `json:"address"`
	Fence   client.Fence `json:"fence"`
	Behind  bool         `json:"behind"`
}

func (c *connection) route(ctx context.Context, r *request) (any, error) {
	router, err := c.routers.of(c, r.Prefix)
	if err != nil {
		return nil, err
	}
	var found client.Route
	if r.Fence == 0 {
		found, err = router.Owner(ctx, r.Key)
	} else {
		found, err = router.Reroute(ctx, r.Key, r.Fence)
	}
	return route(found), err
}
