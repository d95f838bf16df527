package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/apiwire"
	"example.com/kestrel/internal/wire/hostwire"
)

// refillLeap is how far a restore sets the revision of a home that is being served ahead of its present one. Readers know
// a restore by half a leap or more. A whole one would land on the revisions that a later recovery starts from.
const refillLeap = leap/2 + leap/512

// stamp is what a cell knows as a home's source. It names the attempt, by its floor, as well as the
// backup: a home keeps it for ever, and a later restore of the same file must not pass for a resumed one.
func stamp(source, attempt uint64) uint64 {
	if attempt == 0 {
		return source
	}
	sum := sha256.Sum256(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, source), attempt))
	return binary.BigEndian.Uint64(sum[:]) | 1<<63
}

// attemptOf is the floor, or zero for a home that an earlier release began to fill above that floor.
func attemptOf(state *wire.HomeState, source, floor uint64) uint64 {
	if state.GetSource() == source && state.Revision >= floor {
		return 0
	}
	return floor
}

// filledBy reports whether a home is being filled, or has been, from an edition of a backup under a floor.
func filledBy(state *wire.HomeState, source, floor, edition uint64) bool {
	return state.GetSource() == stamp(source, attemptOf(state, source, floor))+edition || edition > 0 && servesAnEdition(state, source, floor)
}

// servesAnEdition reports whether a home has served records since its restore from any edition of a followed backup, whose number is added to the stamp.
// It is then left as it is, though the follower may have saved more since.
func servesAnEdition(state *wire.HomeState, source, floor uint64) bool {
	edition := state.GetSource() - stamp(source, floor)
	return state != nil && !state.Restoring && edition > 0 && (edition < emptyEdition || edition == emptyEdition && state.Records > 0)
}

// keepsItsStamp reports whether no edition may close a home again. One without records would make a home that clients have emptied
// pass for one that has never had any, and the next would fill it.
func keepsItsStamp(state *wire.HomeState, source, floor uint64) bool {
	return servesAnEdition(state, source, floor) || filledBy(state, source, floor, 0) && !state.Restoring || recoveredUnder(state, floor)
}

// recoveredUnder reports whether a home serves what a recovery saved under a floor's generation. The recovery's stamp has
// then replaced that of any restore, so nothing shows whether one has filled it. A recovery's floor is its homes' epoch.
func recoveredUnder(state *wire.HomeState, floor uint64) bool {
	return state.GetSource() > givenUp && !state.Restoring && Generation(state.Epoch) == Generation(floor)
}

// emptyEdition stands for any that has no records, so that such a home differs from one that clients have emptied.
const emptyEdition = 1 << 32

func editionOf(home *kestrelv1.BackupHome) uint64 {
	if home.Edition > 0 && home.Records == 0 {
		return emptyEdition
	}
	return home.Edition
}

// otherEditions lists the homes that a restore leaves at another moment than its file's.
func (s *survey) otherEditions(homes []*kestrelv1.BackupHome, source, floor uint64) (names []string) {
	for _, home := range homes {
		if state := s.holders[home.Name].state; servesAnEdition(state, source, floor) && state.Source != stamp(source, floor)+editionOf(home) {
			names = append(names, home.Name)
		}
	}
	return names
}

// closeHomes readies homes for their pages, and lists those that are not whole. A home that the
// backup has lost gets no pages, and so stays closed.
func (k *Keeper) closeHomes(ctx context.Context, s *survey, intake *kestrelv1.Intake, source uint64, homes []*kestrelv1.BackupHome,
	place func(name string) (cell group.ID, epoch uint64),
) error {
	// A lost home is closed unless it has records, or an earlier restore has dealt with it.
	untouched := func(state *wire.HomeState) bool {
		return state.GetRecords() == 0 && state.GetSource() <= directory.FoundedClosed
	}
	open := make([]*kestrelv1.Intake_Home, len(homes))
	err := each(homes, func(i int, home *kestrelv1.BackupHome) (err error) {
		cell, epoch := place(home.Name)
		state := s.accounts[cell].home(home.Name)
		if home.Edition > 0 && keepsItsStamp(state, source, intake.Floor) {
			return nil
		}
		attempt := attemptOf(state, source, intake.Floor)
		// The revision leaps too, so a watcher that resumes from before is told to list again.
		page := &wire.ExportPage{Source: stamp(source, attempt) + editionOf(home), Fence: intake.Floor, Revision: max(intake.Floor, home.Revision+leap)}
		if present := s.holders[home.Name].state; present != nil && present.Phase == wire.HomeState_SERVING {
			page.Revision = max(page.Revision, present.Revision+refillLeap)
		}
		if home.Lost {
			if h := s.holders[home.Name]; !untouched(h.state) && h.cell == cell {
				return nil
			}
			page.Source = lostRecords
		}
		if state.GetSource() != page.Source || state.Phase == wire.HomeState_REFUSED || !s.answers(cell) {
			if state, err = k.step(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Home: home.Name, Epoch: epoch, Page: page}); err != nil {
				return err
			}
		}
		switch {
		case state.Phase == wire.HomeState_REFUSED:
			return refusef("%v is no longer to take home %s: try again", cell, home.Name)
		case state.Restoring && !home.Lost:
			open[i] = &kestrelv1.Intake_Home{Name: home.Name, Cell: uint64(cell), Epoch: state.Epoch, Installed: state.Installed, Attempt: attempt, Edition: editionOf(home)}
		}
		return nil
	})
	intake.OtherEditions = s.otherEditions(homes, source, intake.Floor)
	intake.Homes = slices.DeleteFunc(open, func(home *kestrelv1.Intake_Home) bool { return home == nil })
	for _, home := range homes {
		if state := s.holders[home.Name].state; home.Lost && (awaited(state) || untouched(state)) {
			intake.Closed = append(intake.Closed, home.Name)
		}
	}
	return err
}

// RestorePage installs one page. The last one opens the home.
func (k *Keeper) RestorePage(ctx context.Context, request *kestrelv1.RestorePageRequest) (*kestrelv1.RestorePageResponse, error) {
	home, cell := request.Home, group.ID(request.Home.GetCell())
	if request.Page == nil || request.Page.Home != home.GetName() || !cell.IsCell() {
		return nil, invalidf("the request names no page of a home")
	}
	page := &wire.ExportPage{After: request.Page.After, Next: request.Page.Next, Source: stamp(request.Source, home.Attempt) + home.Edition, Restore: true}
	if len(request.Page.Hosts) > 0 {
		page.Hosts = &hostwire.HostList{}
		if err := page.Hosts.UnmarshalVT(request.Page.Hosts); err != nil {
			return nil, invalidf("the hosts of home %s cannot be read: %v", home.Name, err)
		}
	}
	if page.Next == "" {
		page.Hosts = withNameless(page.Hosts)
	}
	for _, r := range request.Page.Records {
		// A voter of 0.7.0 would keep a record that the others delete.
		if (r.Expiry != nil || len(r.Aliases) > 0 || r.IsAlias) && k.Maps.Atlas().Format() < replica.Format080 {
			return nil, invalidf("%s has an expiry or aliases, which need the format of 0.8.0: run 'kestrel admin finish-upgrade', and then this command again", r.Key)
		}
		if err := limits.Aliases(r.Aliases); err != nil {
			return nil, invalidf("%s: %v", r.Key, err)
		}
		page.Fence = max(page.Fence, r.Fence)
		page.Records = append(page.Records, &wire.SavedRecord{
			Key: r.Key, Value: r.Value, Version: r.Version, Fence: r.Fence, Bundle: r.Bundle, Pool: r.Pool, Origin: r.Origin, LastOwner: r.Lot,
			Expiry: apiwire.Expiry(r.Expiry), Aliases: r.Aliases, IsAlias: r.IsAlias,
		})
	}
	state, err := k.step(ctx, cell, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Home: home.Name, Epoch: home.Epoch, Page: page})
	// A cell ignores a page that is out of turn, so only what it has afterwards counts.
	if err == nil && (state.Phase == wire.HomeState_REFUSED || state.Restoring && (page.Next == "" || state.Installed < page.Next)) {
		err = refusef("%v did not take a page of home %s", cell, home.Name)
	} else if errors.Is(err, route.ErrRefused) {
		err = fmt.Errorf("%w, and so it did not take a page", err)
	}
	return &kestrelv1.RestorePageResponse{}, err
}
