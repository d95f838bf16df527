package backupfile

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/limits"
)

// A batch has the date that its cell's leader gave its entry. The follower's own clock bounds that on both sides: the batch was
// made before the follower received it, and after the last mark before it in the file. So a leader with a wrong date
// costs no more than that window, which is about two seconds while the follower is current.
//
// Say that a batch follows the mark 12:00:07 and was received at 12:00:08.3. A leader's 12:00:08.1 stands, and its 13:00:08.1 counts as 12:00:08.3.
//
// Each home is cut before its first batch that is later than the moment, so it is always as it once really was.

// ErrNotCovered says that a backup does not show the records as they were at some moment.
var ErrNotCovered = errors.New("the backup does not cover that time")

// Moment chooses how much of a followed backup is merged.
type Moment struct {
	// At is when the records are wanted. If it is zero, they have all the changes.
	At time.Time
	// Prefix is as in a certificate. The homes that it does not open are left out.
	Prefix string
	// Visit, if set, is given each batch of the other homes, and whether it comes after the moment.
	Visit func(batch *kestrelv1.FeedBatch, later bool)
}

// FormatTime gives a moment as the commands print it and read it.
func FormatTime(at time.Time) string { return at.UTC().Format("2006-01-02T15:04:05.999Z07:00") }

func (m Moment) opens(home string) bool {
	_, opened := limits.Opens(m.Prefix, home)
	return opened
}

// take applies a batch unless it is later than the moment.
func (m *merger) take(batch *kestrelv1.FeedBatch, place scanned) {
	if !m.moment.opens(batch.Home) {
		return
	}
	later := !m.moment.At.IsZero() && m.isLater(batch, place.asOf)
	if m.moment.Visit != nil {
		m.moment.Visit(batch, later)
	}
	if !later {
		m.apply(batch, place.end)
		return
	}
	// A restore must still rise above these.
	for _, change := range batch.Changes {
		m.summary.Fence = max(m.summary.Fence, change.Record.GetFence())
	}
}

// isLater decides about a batch that follows a mark, and cuts its home if no further batch of that can count.
func (m *merger) isLater(batch *kestrelv1.FeedBatch, marked time.Time) bool {
	at, p := m.moment.At.UnixMilli(), m.patches[batch.Home]
	surelyLater := marked.UnixMilli() >= at
	switch {
	case m.cut[batch.Home]:
		return true
	case batch.ReceivedMs != 0 && batch.ReceivedMs <= at:
		return false
	case batch.Kind == kestrelv1.FeedBatch_SNAPSHOT || batch.Kind == kestrelv1.FeedBatch_SYNCED:
		if !surelyLater || p != nil {
			m.lose(batch)
		}
	case p == nil, len(batch.Changes) == 0, batch.Changes[0].Relabelled:
		return true
	case p.hasAlready(batch.Changes[0]):
		// The backup was finished before the moment.
		return false
	case surelyLater:
	case batch.AtMs == 0:
		m.undated = batch.Home
	case batch.AtMs <= at:
		return false
	}
	m.cut[batch.Home] = true
	return true
}

// lose is for a home whose snapshot came after the moment, though it may have had records by then.
func (m *merger) lose(batch *kestrelv1.FeedBatch) {
	home := batch.Home
	p := m.patchOf(home)
	p.home.Region, p.home.Realm = cmp.Or(p.home.Region, batch.Region), cmp.Or(p.home.Realm, batch.Realm)
	if !p.home.Lost {
		m.summary.Warnings = append(m.summary.Warnings, fmt.Sprintf("home %s is not saved: the follower took it up only after that time", home))
	}
	p.home.Lost, p.replaces, p.records = true, true, nil
}

// checkCovered comes after all the changes have been read, which are whole up to some time.
func (m *merger) checkCovered(last time.Time) error {
	at, first := m.moment.At, time.UnixMilli(m.summary.FinishedMs)
	switch {
	case m.summary.FinishedMs == 0:
		return fmt.Errorf("%w: a release before 0.8.0 began it, and did not date it", ErrNotCovered)
	case last.Before(first):
		return fmt.Errorf("%w: it was finished at %s, and its follower has not caught up since", ErrNotCovered, FormatTime(first))
	case at.Before(first), at.After(last):
		return fmt.Errorf("%w: it goes from %s to %s", ErrNotCovered, FormatTime(first), FormatTime(last))
	case m.undated != "":
		return fmt.Errorf("%w: the changes of home %s around then are from before finish-upgrade, and have no dates", ErrNotCovered, m.undated)
	}
	return nil
}
