package steward

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

const (
	// pageTimeout is how long a copy may make no progress before the move is called off.
	pageTimeout = 10 * time.Second
	// Up to maxPagesInFlight are on their way at once, and fewer while one takes longer than slowPage.
	maxPagesInFlight = 4
	slowPage         = time.Second
)

// copier sends a frozen home to its target, which takes the pages in order and ignores repeats.
type copier struct {
	*Steward
	cell group.ID
	home *wire.HomeState
	// installed is the last key that the target is known to have, since progressAt.
	installed  string
	progressAt time.Time
	served     bool
	// ahead is nil unless the target has been sent values.
	ahead *stage
}

// copyHome returns nil once the target serves the home under the move's epoch.
func (s *Steward) copyHome(ctx context.Context, cell group.ID, home *wire.HomeState, ahead *stage) error {
	c := &copier{Steward: s, cell: cell, home: home, progressAt: time.Now(), ahead: ahead}
	for !c.served {
		// A target that is busy with earlier pages refuses later ones for a while.
		if err := c.sendPages(ctx); err != nil {
			if _, live := pause(ctx, alertPeriod, nil); !live || !errors.Is(err, route.ErrRefused) || time.Since(c.progressAt) > pageTimeout {
				return err
			}
		}
	}
	return nil
}

// reportSilence repeats the end of a home's last page, which may have been long on its way, so that its
// target does not give a whole TTL to an owner that has died meanwhile. If it fails, the target does.
func (s *Steward) reportSilence(ctx context.Context, cell group.ID, home *wire.HomeState) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	// No key comes after the one that is as long as can be, and all of the highest character.
	last := home.Name + "/" + strings.Repeat(string(utf8.MaxRune), limits.KeyBytes)
	page, err := (&copier{Steward: s, cell: cell, home: home}).export(ctx, last)
	if err == nil && len(page.Silent) > 0 {
		_, _ = s.moveStep(ctx, group.ID(home.Target), &wire.MoveStep{
			Step: wire.MoveStep_INSTALL, Home: home.Name, Epoch: home.Epoch,
			Page: &wire.ExportPage{After: page.After, Silent: page.Silent},
		})
	}
}

// sentPage is a page on its way. Its result and error are set when done is closed.
type sentPage struct {
	next   string
	sentAt time.Time
	done   chan struct{}
	result *wire.Result
	err    error
}

// sendPages goes on from what the target has, until that serves the home or turns out to be further on.
func (c *copier) sendPages(ctx context.Context) error {
	var flight []*sentPage
	for after, more, window := c.installed, true, 2; ; flight = flight[1:] {
		for more && len(flight) < window {
			page, err := c.export(ctx, after)
			if err != nil {
				return err
			}
			flight, after, more = append(flight, c.send(page)), page.Next, page.Next != ""
		}
		oldest := flight[0]
		select {
		case <-oldest.done:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := c.note(oldest); err != nil || c.served || c.installed != oldest.next {
			return err
		}
		if time.Since(oldest.sentAt) < slowPage {
			window = min(window+1, maxPagesInFlight)
		} else {
			window = max(window-1, 1)
		}
	}
}

// note takes the target's word for where it is, so a move that an earlier leader began goes on from there.
func (c *copier) note(page *sentPage) error {
	switch state := page.result.GetHome(); {
	case page.err != nil:
		return page.err
	case page.result.Code == wire.Code_NOT_FOUND && c.ahead != nil:
		// The stage is lost, so the pages must bring all values.
		c.ahead = nil
		return resultError(page.result)
	case state == nil:
		return fmt.Errorf("the target answered %v %s", page.result.Code, page.result.Detail)
	case state.Epoch == c.home.Epoch && state.Phase == wire.HomeState_SERVING:
		c.served = true
	case state.Epoch != c.home.Epoch || state.Phase != wire.HomeState_INSTALLING || state.Installed < page.next || state.Installed == "":
		return fmt.Errorf("the target has the home as %v under epoch %d", state.Phase, state.Epoch)
	case page.next == "" && state.Installed <= c.installed:
		return errors.New("the target did not take the last page")
	default:
		c.installed, c.progressAt = state.Installed, time.Now()
	}
	return nil
}

func (c *copier) send(page *wire.ExportPage) *sentPage {
	sent := &sentPage{next: page.Next, sentAt: time.Now(), done: make(chan struct{})}
	step := &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: c.home.Name, Epoch: c.home.Epoch, Page: page}
	c.Caller.Submit(&route.Operation{
		Body: &wire.Operation{Kind: &wire.Operation_Move{Move: step}}, Cell: group.ID(c.home.Target), Deadline: sent.sentAt.Add(pageTimeout),
		Done: func(_ group.ID, result *wire.Result, err error) {
			sent.result, sent.err = result, err
			close(sent.done)
		},
	})
	return sent
}

func (c *copier) export(ctx context.Context, after string) (*wire.ExportPage, error) {
	answer, err := c.exportPage(ctx, c.cell, &wire.ExportQuery{Home: c.home.Name, After: after, Staged: c.ahead.stampsAfter(after)})
	if err != nil {
		return nil, err
	}
	// A stale read is exact if it shows the home frozen under this epoch.
	if answer.Page == nil || answer.Home.GetPhase() != wire.HomeState_FROZEN || answer.Home.Epoch != c.home.Epoch {
		return nil, fmt.Errorf("the home is no longer frozen under epoch %d", c.home.Epoch)
	}
	if c.ahead != nil {
		answer.Page.Stage = c.ahead.number
		nameOwnersOnce(answer.Page)
	}
	return answer.Page, nil
}

// nameOwnersOnce shortens a page. The target takes a session's controller from its first claim in each.
func nameOwnersOnce(page *wire.ExportPage) {
	named := map[uint64]bool{}
	for _, saved := range page.Records {
		if owner := saved.Owner; owner != nil && named[owner.Session] {
			owner.Controller, owner.Identity = nil, ""
		} else if owner != nil {
			named[owner.Session] = true
		}
	}
}

// exportPage reads from the node's own replica.
func (s *Steward) exportPage(ctx context.Context, cell group.ID, query *wire.ExportQuery) (*wire.Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, pageTimeout)
	defer cancel()
	request := route.CellQuery{Query: &wire.Query{Kind: &wire.Query_Export{Export: query}}, Stale: true}.Request(cell)
	request.Site = s.Site
	response, err := s.Caller.Call(ctx, request)
	if err != nil {
		return nil, err
	}
	return response.Answer()
}
