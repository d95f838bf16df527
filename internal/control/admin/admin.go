// Package admin serves the operator's API. A change is one or two commits to the directory, which
// the stewards then carry out, so a call that is cut short can simply be repeated.
package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/overview"
	"example.com/kestrel/internal/control/steward"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// answerMargin is how long before its caller's deadline a call gives up, so that it can say why.
const answerMargin = 300 * time.Millisecond

var errNotFound = errors.New("not found")

// Server implements kestrelv1.AdminServer.
type Server struct {
	kestrelv1.UnimplementedAdminServer
	Steward  *steward.Steward
	Observer *overview.Observer
	// AnswersAt reports whether a new connection to a peer address finds a site's node.
	AnswersAt func(ctx context.Context, site, addr string) bool
	// Invite has a controller's session attach to the cell of a key, and reports whether it has.
	Invite func(ctx context.Context, session uint64, controller, key string) bool
}

// Status implements kestrelv1.AdminServer.
func (s *Server) Status(ctx context.Context, request *kestrelv1.StatusRequest) (*kestrelv1.StatusResponse, error) {
	return show(ctx, func(ctx context.Context) (*kestrelv1.StatusResponse, error) {
		if request.Region != "" {
			if _, err := s.findRegion(ctx, request.Region); err != nil {
				return nil, err
			}
		}
		if len(request.Stop) == 0 {
			return s.Observer.Status(request.Region), nil
		}
		sites, err := s.sitesNamed(ctx, request.Stop)
		if err != nil {
			return nil, err
		}
		return s.Observer.StatusBeforeStop(ctx, request.Region, sites, request.Restart)
	})
}

// sitesNamed resolves the names of sites and regions. One that is both stands for both.
func (s *Server) sitesNamed(ctx context.Context, names []string) (map[string]bool, error) {
	unread := s.Steward.Maps.Refresh(ctx)
	atlas := s.atlas()
	sites := map[string]bool{}
	for _, name := range names {
		site, _ := atlas.Site(name)
		region := atlas.Region(name)
		if site == nil && region == nil {
			return nil, cmp.Or(unread, failf(errNotFound, "there is no site or region %q", name))
		}
		if site != nil {
			sites[name] = true
		}
		for _, member := range atlas.Map(group.ID(region.GetGroup())).GetSites() {
			sites[member.Name] = true
		}
	}
	return sites, nil
}

// serve makes a call that needs an operator.
func serve[T any](ctx context.Context, call func(context.Context) (*T, error)) (*T, error) {
	if err := auth.From(ctx).MayAdminister(); err != nil {
		return nil, err
	}
	return bounded(ctx, call)
}

// show makes a call that changes nothing, which a viewer may too.
func show[T any](ctx context.Context, call func(context.Context) (*T, error)) (*T, error) {
	if err := auth.From(ctx).MayView(); err != nil {
		return nil, err
	}
	return bounded(ctx, call)
}

// bounded ends a call in time, and gives its error a Failure.
func bounded[T any](ctx context.Context, call func(context.Context) (*T, error)) (*T, error) {
	deadline, set := ctx.Deadline()
	if !set {
		deadline = time.Now().Add(limits.RequestTimeout)
	}
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(-answerMargin))
	defer cancel()
	response, err := call(ctx)
	if err == nil {
		return response, nil
	}
	return nil, failure(err)
}

// failure gives an error the gRPC code and the Failure of its kind.
func failure(err error) error {
	reason := kestrelv1.Failure_UNKNOWN
	switch {
	case errors.Is(err, errNotFound):
		reason = kestrelv1.Failure_NOT_FOUND
	case errors.Is(err, route.ErrInvalid), errors.Is(err, route.ErrUnknownHome):
		reason = kestrelv1.Failure_INVALID
	case errors.Is(err, route.ErrRefused):
		reason = kestrelv1.Failure_REFUSED
	}
	// The reason says as much.
	return reason.Status(strings.TrimPrefix(err.Error(), route.ErrInvalid.Error()+": ")).Err()
}

// kindError is an error of one of the kinds that serve knows, with a message of its own.
type kindError struct {
	kind    error
	message string
}

func (e kindError) Error() string { return e.message }
func (e kindError) Unwrap() error { return e.kind }

func failf(kind error, format string, args ...any) error {
	return kindError{kind, fmt.Sprintf(format, args...)}
}

func done(format string, args ...any) (*kestrelv1.Progress, error) {
	return &kestrelv1.Progress{Done: true, Detail: fmt.Sprintf(format, args...)}, nil
}

func waiting(format string, args ...any) (*kestrelv1.Progress, error) {
	return &kestrelv1.Progress{Detail: fmt.Sprintf(format, args...)}, nil
}

func (s *Server) atlas() directory.Atlas { return s.Steward.Maps.Atlas() }

func (s *Server) region(name string) (*wire.RegionEntry, error) {
	if region := s.atlas().Region(name); region != nil {
		return region, nil
	}
	return nil, failf(errNotFound, "there is no region %q", name)
}

// findRegion says that there is no such region only on the root's word.
func (s *Server) findRegion(ctx context.Context, name string) (*wire.RegionEntry, error) {
	if s.atlas().Region(name) == nil {
		if _, err := s.Steward.Maps.Read(ctx, group.Root); err != nil {
			return nil, err
		}
	}
	return s.region(name)
}

func (s *Server) activeRegion(name string) (group.ID, error) {
	region, err := s.region(name)
	if err == nil && region.State != wire.RegionEntry_ACTIVE {
		err = failf(route.ErrRefused, "region %s is being retired", name)
	}
	return group.ID(region.GetGroup()), err
}
