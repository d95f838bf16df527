package reads

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/failure"
)

// checkRealm refuses a feed of one realm through a node outside it.
func (f *feed) checkRealm(request *kestrelv1.FeedRequest) error {
	if f.realm = request.Realm; f.realm == nil {
		return nil
	}
	if !f.forBackup || !f.takesNewHomes() {
		return failure.Invalid("only a backup's feed of all homes can name a realm")
	}
	return failure.OfInput(f.server.config.Topology().CheckInside(*f.realm, f.server.config.Site))
}

// reviewRealms lets a backup's feed know the realms of new homes.
func (f *feed) reviewRealms() {
	if !f.forBackup || f.server.config.Maps == nil {
		return
	}
	if atlas := f.server.config.Maps.Atlas(); len(atlas.Root().GetHomes()) > len(f.realms) {
		f.realms = atlas.HomeRealms()
	}
	f.undecided = false
}

// wants reports whether a home is of the feed's realm, if that has one.
func (f *feed) wants(home string) bool {
	if f.realm == nil {
		return true
	}
	realm, known := f.realms[home]
	if !known {
		realm, known = f.server.RealmOf(home)
	}
	f.undecided = f.undecided || !known
	return known && realm == *f.realm
}

// tellRealm gives a backup the home's realm with its snapshot, and with its region.
func (h *fedHome) tellRealm(batch *kestrelv1.FeedBatch) *kestrelv1.FeedBatch {
	if !h.feed.forBackup || batch.Region == "" && batch.Kind != kestrelv1.FeedBatch_SYNCED {
		return batch
	}
	if batch.Realm = h.realm; batch.Realm == "" {
		batch.Realm, _ = h.feed.server.RealmOf(h.name)
	}
	return batch
}
