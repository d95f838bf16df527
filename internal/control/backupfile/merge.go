package backupfile

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
)

// mergedPageBytes ends a page, as a node would.
const mergedPageBytes = 2 << 20

// patch is what the changes have made of one home. It has no values, so they need not fit in memory.
type patch struct {
	home    *kestrelv1.BackupHome
	records map[string]*patched
	// snapshot has the records of a home that the feed took up later, until they are all there. They then replace the backup's.
	snapshot map[string]*patched
	replaces bool
	// holderless has the labels of the bundles whose holders the changes do not name as the backup does, as in files of 0.6.0.
	// All of a label then stays together, since parting a bundle would give it two owners.
	holderless map[string]bool
}

// patched is what has become of one record.
type patched struct {
	version, fence uint64
	deleted        bool
	// fresh says that nothing is left of the backup's record.
	fresh bool
	// batchAt, unless zero, is the offset of the batch with the record's value.
	batchAt int64
	// labels, if set, has the record's bundle, pool, origin and lot as of its last change of owner.
	labels *kestrelv1.BackupRecord
}

type merger struct {
	changes *os.File
	summary *kestrelv1.BackupSummary
	patches map[string]*patch
	emit    func(*kestrelv1.BackupFrame) bool
	// cut has the homes whose batches have passed the moment. undated names one of which that cannot be told.
	moment  Moment
	cut     map[string]bool
	undated string
	// puts has the records of the batch that was read last, which lies at putsAt.
	puts   map[string]*kestrelv1.Record
	putsAt int64

	// The rest is about the home that is being written. keys are those of its patch that have yet to be.
	patch     *patch
	keys      []string
	page      *kestrelv1.BackupPage
	pageBytes int
}

// Merge returns this backup with its changes applied, in a temporary file that has no name, and so outlives no command. A home of
// the same edition always gets the same pages, so a restore can be resumed. With mayLack, a warning takes the place of ErrPartial.
func (f *File) Merge(changesPath string, mayLack bool) (*File, error) {
	return f.merge(changesPath, mayLack, Moment{})
}

// MergeUntil is Merge for the records as they were at a moment. Its error wraps ErrNotCovered if the files cannot tell.
// Damage to later changes is only a warning.
func (f *File) MergeUntil(changesPath string, moment Moment) (*File, error) {
	return f.merge(changesPath, true, moment)
}

func (f *File) merge(changesPath string, mayLack bool, moment Moment) (merged *File, err error) {
	file, err := os.CreateTemp("", "kestrel-restore-")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, file.Close())
		}
	}()
	if err := os.Remove(file.Name()); err != nil {
		return nil, err
	}
	if err := f.mergeInto(file, changesPath, mayLack, moment); err != nil {
		return nil, err
	}
	return verify(file)
}

func (f *File) mergeInto(file *os.File, changesPath string, mayLack bool, moment Moment) error {
	changes, err := os.Open(changesPath)
	if err != nil {
		return err
	}
	defer changes.Close()
	m := &merger{changes: changes, summary: proto.CloneOf(f.Summary), patches: map[string]*patch{}, moment: moment, cut: map[string]bool{}}
	m.summary.Homes = slices.DeleteFunc(m.summary.Homes, func(home *kestrelv1.BackupHome) bool { return !moment.opens(home.Name) })
	for _, home := range m.summary.Homes {
		// Even with no change the pages end elsewhere.
		home.Edition = 1
		m.patches[home.Name] = &patch{home: home, records: map[string]*patched{}}
	}
	s, err := scanChanges(changes, f.Source, m.take)
	if lack := s.lack(); lack != nil && mayLack {
		m.summary.Warnings = append(m.summary.Warnings, fmt.Sprintf("%s: %v", changesPath, lack))
	} else {
		err = cmp.Or(err, lack)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", changesPath, err)
	}
	if m.summary.TakenAt, m.summary.WithChanges = FormatTime(s.asOf), false; !moment.At.IsZero() {
		if err := m.checkCovered(s.asOf); err != nil {
			return errors.Join(err, s.lack())
		}
		m.summary.TakenAt = FormatTime(moment.At)
	}
	next, stop := iter.Pull(func(emit func(*kestrelv1.BackupFrame) bool) {
		m.emit = emit
		err = m.write(f)
	})
	defer stop()
	return copyFrames(file, func() (*kestrelv1.BackupFrame, error) {
		frame, _ := next()
		return frame, err
	})
}

func (m *merger) patchOf(home string) *patch {
	if m.patches[home] == nil {
		m.patches[home] = &patch{home: &kestrelv1.BackupHome{Name: home}, records: map[string]*patched{}}
	}
	return m.patches[home]
}

func (m *merger) apply(batch *kestrelv1.FeedBatch, offset int64) {
	p := m.patchOf(batch.Home)
	p.home.Region, p.home.Realm = cmp.Or(batch.Region, p.home.Region), cmp.Or(p.home.Realm, batch.Realm)
	records, inSnapshot := p.records, batch.Kind == kestrelv1.FeedBatch_SNAPSHOT || batch.Kind == kestrelv1.FeedBatch_SYNCED
	if inSnapshot {
		if p.snapshot == nil {
			p.snapshot = map[string]*patched{}
		}
		records = p.snapshot
	}
	for _, change := range batch.Changes {
		if !inSnapshot && p.hasAlready(change) {
			continue
		}
		key := change.Record.GetKey()
		records[key] = cmp.Or(records[key], &patched{})
		labelled := records[key].apply(change, offset, inSnapshot)
		if labelled && (change.Heritage == nil || !m.summary.LotsByHolder) {
			p.forgetHolders(change.Record.GetBundle())
		}
		p.home.Revision = max(p.home.Revision, change.Revision)
		p.home.Edition++
		m.summary.Fence = max(m.summary.Fence, change.Record.GetFence())
	}
	if batch.Kind == kestrelv1.FeedBatch_SYNCED {
		p.records, p.snapshot, p.replaces = p.snapshot, nil, true
		p.home.Lost = false
		m.summary.Warnings = slices.DeleteFunc(m.summary.Warnings, func(warning string) bool {
			return strings.HasPrefix(warning, "home "+batch.Home+" is not saved:")
		})
		p.home.Edition++
	}
}

// hasAlready finds the changes from before the backup, since the feed began first. A relabelling follows its revision's event.
func (p *patch) hasAlready(change *kestrelv1.Change) bool {
	if p.replaces || change.Relabelled && change.Revision == p.home.Revision {
		return false
	}
	return change.Revision <= p.home.Revision
}

func (p *patch) forgetHolders(bundle string) {
	if p.holderless == nil {
		p.holderless = map[string]bool{}
	}
	p.holderless[bundle] = true
}

func (r *patched) apply(change *kestrelv1.Change, offset int64, inSnapshot bool) (labelled bool) {
	record := change.Record
	listed := inSnapshot && *r == patched{}
	if change.Kind == kestrelv1.Change_DELETE {
		*r = patched{deleted: true, fresh: true}
		return false
	}
	r.version, r.fence, r.deleted = record.GetVersion(), record.GetFence(), false
	if change.Kind == kestrelv1.Change_PUT {
		r.batchAt = offset
	}
	if labelled = change.Kind == kestrelv1.Change_OWNER || listed; labelled {
		r.labels = &kestrelv1.BackupRecord{Bundle: record.GetBundle(), Pool: record.GetPool(), Origin: change.Heritage.GetOrigin(), Lot: change.Heritage.GetLot()}
	}
	return labelled
}

var errUnwanted = errors.New("the merged backup is no longer wanted")

func (m *merger) write(base *File) error {
	if _, err := base.read(m.mergePage); err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(m.patches)) {
		p := m.patches[name]
		if !p.replaces {
			p.home.Lost, p.records = true, nil
			m.summary.Warnings = append(m.summary.Warnings, fmt.Sprintf("home %s is not saved: it was added just before the changes end", name))
		}
		m.summary.Homes = append(m.summary.Homes, p.home)
		if err := m.mergePage(&kestrelv1.BackupPage{Home: name}); err != nil {
			return err
		}
	}
	m.emit(&kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Summary{Summary: m.summary}})
	return nil
}

func (m *merger) mergePage(old *kestrelv1.BackupPage) error {
	if !m.moment.opens(old.Home) {
		return nil
	}
	if old.After == "" {
		m.patch, m.page, m.pageBytes = m.patches[old.Home], &kestrelv1.BackupPage{Home: old.Home}, 0
		m.keys, m.patch.home.Records = slices.Sorted(maps.Keys(m.patch.records)), 0
		delete(m.patches, old.Home)
	}
	records := old.Records
	if m.patch.replaces {
		records = nil
	}
	for ; len(m.keys) > 0 && (old.Next == "" || m.keys[0] <= old.Next); m.keys = m.keys[1:] {
		records = append(records, &kestrelv1.BackupRecord{Key: m.keys[0]})
	}
	// Of two with one key, the backup's comes first and stays.
	slices.SortStableFunc(records, func(a, b *kestrelv1.BackupRecord) int { return strings.Compare(a.Key, b.Key) })
	for _, record := range slices.CompactFunc(records, func(a, b *kestrelv1.BackupRecord) bool { return a.Key == b.Key }) {
		if err := m.add(record); err != nil {
			return err
		}
	}
	if old.Next != "" {
		return nil
	}
	if err := m.makeSpace(len(old.Hosts)); err != nil {
		return err
	}
	m.page.Hosts = old.Hosts
	return m.endPage("")
}

func (m *merger) add(record *kestrelv1.BackupRecord) (err error) {
	if change := m.patch.records[record.Key]; change != nil {
		if change.deleted {
			return nil
		}
		if record, err = m.changed(record, change); err != nil {
			return err
		}
	}
	if m.patch.holderless[record.Bundle] {
		record.Lot = 0
	}
	if err := m.makeSpace(record.SizeVT()); err != nil {
		return err
	}
	m.page.Records = append(m.page.Records, record)
	m.pageBytes += record.SizeVT()
	m.patch.home.Records++
	return nil
}

func (m *merger) changed(old *kestrelv1.BackupRecord, change *patched) (*kestrelv1.BackupRecord, error) {
	record := &kestrelv1.BackupRecord{Key: old.Key, Version: change.version, Fence: change.fence}
	if !change.fresh {
		record.Value, record.Expiry, record.Aliases, record.IsAlias = old.Value, old.Expiry, old.Aliases, old.IsAlias
		record.Bundle, record.Pool, record.Origin, record.Lot = old.Bundle, old.Pool, old.Origin, old.Lot
	}
	if l := change.labels; l != nil {
		record.Bundle, record.Pool, record.Origin, record.Lot = l.Bundle, l.Pool, l.Origin, l.Lot
	}
	if change.batchAt == 0 {
		return record, nil
	}
	if err := m.readPuts(change.batchAt); err != nil {
		return nil, err
	}
	put := m.puts[record.Key]
	record.Value, record.Expiry, record.Aliases, record.IsAlias = put.GetValue(), put.GetExpiry(), put.GetAliases(), put.GetIsAlias()
	return record, nil
}

// readPuts keeps the last batch, since records that follow each other were often written together.
func (m *merger) readPuts(offset int64) error {
	if offset == m.putsAt {
		return nil
	}
	payload, err := readFrame(from(m.changes, offset))
	if err != nil {
		return err
	}
	batch, err := decodeBatch(payload)
	m.puts, m.putsAt = make(map[string]*kestrelv1.Record, len(batch.GetChanges())), offset
	for _, put := range batch.GetChanges() {
		if put.Kind == kestrelv1.Change_PUT {
			m.puts[put.Record.GetKey()] = put.Record
		}
	}
	return err
}

func (m *merger) makeSpace(bytes int) error {
	if len(m.page.Records) == 0 || m.pageBytes+bytes <= mergedPageBytes {
		return nil
	}
	return m.endPage(m.page.Records[len(m.page.Records)-1].Key)
}

func (m *merger) endPage(next string) error {
	m.page.Next = next
	if !m.emit(&kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Page{Page: m.page}}) {
		return errUnwanted
	}
	m.page, m.pageBytes = &kestrelv1.BackupPage{Home: m.page.Home, After: next}, 0
	return nil
}
