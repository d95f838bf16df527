package backup

import (
	"errors"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/wire"
)

var seeds = flag.Int("recovery-seeds", 1000, "run so many random recoveries")

type memoryTable map[string][]byte

func (t memoryTable) Get(key string) ([]byte, bool) { value, found := t[key]; return value, found }
func (t memoryTable) Set(key string, value []byte)  { t[key] = slices.Clone(value) }
func (t memoryTable) Delete(key string)             { delete(t, key) }

// worldCell is a cell's real state machine, with no replicas.
type worldCell struct {
	*lease.State
	id         group.ID
	index      uint64
	away, lost bool
	// past is the cell's state after each entry. A survivor shows any of them.
	past     []*wire.Stats
	survivor *wire.Stats
}

// world has one home, which moves while cells are away or lost and operators recover them.
// Each write adds a record, and every step to a cell may be late, lost or repeated.
type world struct {
	t      *testing.T
	random *rand.Rand
	cells  []*worldCell
	root   *wire.Map
	mapped *wire.HomeEntry
	sent   []func()
	// files has the records of the home in each salvage, by its source.
	files       map[uint64]uint64
	fence, keys uint64
	// best is the most records of any copy that the first plan could have read.
	best uint64
	// refills says that operators also open the home empty or restore it, and refilled that one has tried to.
	refills, refilled bool
}

func newWorld(t *testing.T, seed uint64) *world {
	w := &world{t: t, random: rand.New(rand.NewPCG(seed, 0)), root: &wire.Map{Group: uint64(group.Root), Version: 1}, files: map[uint64]uint64{}}
	for i := range uint16(5) {
		c := &worldCell{State: lease.New(), id: group.Cell(1, 1) + group.ID(i), past: []*wire.Stats{nil}}
		require.NoError(t, c.Load(memoryTable{}, func(string, func(string, []byte) error) error { return nil }))
		w.cells = append(w.cells, c)
	}
	w.mapped = &wire.HomeEntry{Name: "home", Group: uint64(w.cells[0].id)}
	w.apply(w.cells[0], &wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "home"}}})
	return w
}

func (w *world) cell(id uint64) *worldCell { return w.cells[id-uint64(w.cells[0].id)] }
func (w *world) any() *worldCell           { return w.cells[w.random.IntN(len(w.cells))] }

func (w *world) query(c *worldCell, query *wire.Query) *wire.Answer {
	encoded, _ := c.Query(wire.Encode(query))
	answer := &wire.Answer{}
	require.NoError(w.t, answer.UnmarshalVT(encoded))
	return answer
}

func (c *worldCell) stats() *wire.Stats    { return c.past[len(c.past)-1] }
func (c *worldCell) home() *wire.HomeState { return (&account{stats: c.stats()}).home("home") }
func (c *worldCell) in(phase wire.HomeState_Phase) bool {
	return !c.lost && c.home() != nil && c.home().Phase == phase
}

// apply returns nil if the cell has no majority. It checks that at most one cell serves the home.
func (w *world) apply(c *worldCell, operation *wire.Operation) *wire.Result {
	if c.away || c.lost {
		return nil
	}
	c.index++
	operation.Id, operation.Since = w.random.Uint64(), c.index-1
	results := &wire.Results{}
	require.NoError(w.t, results.UnmarshalVT(c.Apply(c.index, wire.Encode(&wire.Command{Operations: []*wire.Operation{operation}}), true)))
	c.past = append(c.past, w.query(c, &wire.Query{Kind: &wire.Query_Stats{Stats: &wire.StatsQuery{}}}).Stats)
	require.LessOrEqual(w.t, len(w.servers()), 1, "the home is served twice")
	require.False(w.t, c.in(wire.HomeState_SERVING) && c.home().Epoch < c.home().Bar, "a cell has gone back on its answer")
	return results.Results[0]
}

func (w *world) servers() []*worldCell {
	return slices.DeleteFunc(slices.Clone(w.cells), func(c *worldCell) bool { return !c.in(wire.HomeState_SERVING) })
}

func (w *world) step(c *worldCell, step *wire.MoveStep) *wire.Result {
	step = proto.CloneOf(step)
	step.Home = "home"
	return w.apply(c, &wire.Operation{Kind: &wire.Operation_Move{Move: step}})
}

// send may apply a step now, and may do so at any later time.
func (w *world) send(c *worldCell, step *wire.MoveStep, then func(*wire.Result)) {
	deliver := func() {
		if result := w.step(c, step); result != nil && then != nil {
			then(result)
		}
	}
	w.sent = append(w.sent, deliver)
	if w.random.IntN(3) > 0 {
		deliver()
	}
}

func (w *world) write(c *worldCell) {
	w.keys++
	acquire := &wire.Acquire{Key: fmt.Sprintf("home/%04d", w.keys), Controller: &wire.Controller{Name: "c", Site: "s", TtlMs: 5000}}
	if grant := w.apply(c, &wire.Operation{Session: w.keys, Kind: &wire.Operation_Acquire{Acquire: acquire}}).GetGrant(); grant != nil {
		require.Greater(w.t, grant.Fence, w.fence, "a fence has not risen")
		w.fence = grant.Fence
	}
}

// drive sends what the leader of a cell with a frozen home would.
func (w *world) drive(c *worldCell) {
	if !c.in(wire.HomeState_FROZEN) {
		return
	}
	epoch, target := c.home().Epoch, w.cell(c.home().Target)
	end := func(step wire.MoveStep_Step) { w.send(c, &wire.MoveStep{Step: step, Epoch: epoch}, nil) }
	if w.random.IntN(3) == 0 {
		w.send(target, &wire.MoveStep{Step: wire.MoveStep_REFUSE, Epoch: epoch}, func(result *wire.Result) {
			end(map[bool]wire.MoveStep_Step{true: wire.MoveStep_THAW, false: wire.MoveStep_FINISH}[result.Code == wire.Code_OK])
		})
		return
	}
	page := w.query(c, &wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "home"}}}).Page
	w.send(target, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Epoch: epoch, Page: page}, func(result *wire.Result) {
		if result.Home.GetEpoch() == epoch && result.Home.Phase == wire.HomeState_SERVING {
			end(wire.MoveStep_FINISH)
		}
	})
}

func (w *world) record(cell group.ID, epoch uint64) {
	if epoch > w.mapped.Epoch {
		w.mapped = &wire.HomeEntry{Name: "home", Group: uint64(cell), Epoch: epoch}
	}
}

// happen does one thing that no operator has asked for.
func (w *world) happen(faults bool) {
	c, other := w.any(), w.any()
	switch dice := w.random.IntN(100); {
	case dice < 25:
		w.write(c)
	case dice < 55:
		w.drive(c)
	case dice < 70 && len(w.sent) > 0:
		w.sent[len(w.sent)-1-w.random.IntN(1+w.random.IntN(len(w.sent)))]()
	case dice < 73 && c.in(wire.HomeState_SERVING):
		w.record(c.id, c.home().Epoch)
	case !faults:
	case dice < 92 && c != other && c.in(wire.HomeState_SERVING) && directory.Retired(w.root, other.id) == nil:
		w.step(c, &wire.MoveStep{Step: wire.MoveStep_FREEZE, Epoch: c.home().Epoch + 1, Target: uint64(other.id)})
	case dice < 92:
		c.away = false
	case dice < 94:
		c.away = true
	case dice < 97 && !c.lost && c.home() != nil && c != w.cells[4]:
		c.lost, c.survivor = true, c.past[len(c.past)-1-w.random.IntN(1+w.random.IntN(len(c.past)))]
	}
}

// survey lets other things happen between any two answers.
func (w *world) survey(pause func()) *survey {
	s := &survey{accounts: map[group.ID]*account{}, atlas: directory.Atlas{w.root, {Group: uint64(group.Region(1)), Homes: []*wire.HomeEntry{w.mapped}}}}
	for _, i := range w.random.Perm(len(w.cells)) {
		c := w.cells[i]
		if s.atlas.Retired(c.id) {
			continue
		}
		pause()
		a := &account{Placed: directory.Placed{ID: c.id, Quorum: &wire.Quorum{}}, stats: c.stats()}
		if c.lost || c.away {
			a.silence, a.stats = errors.New("no majority"), c.survivor
		}
		s.accounts[c.id] = a
	}
	s.findHolders()
	return s
}

func (w *world) commit(fence uint64, entries ...*wire.RetiredCell) {
	change, err := attempt(w.root, fence, entries...)
	require.NoError(w.t, err)
	change.Version = w.root.Version
	w.root, err = directory.Changed(w.root, change)
	require.NoError(w.t, err)
}

func (w *world) pickTarget(s *survey) group.ID {
	live := slices.DeleteFunc(slices.Sorted(maps.Keys(s.accounts)), s.silent)
	return live[w.random.IntN(len(live))]
}

// retire gives up the cells that are lost, if there is a plan for that.
func (w *world) retire(pause func()) {
	s, plan := w.survey(pause), &kestrelv1.RecoveryPlan{}
	lost := slices.DeleteFunc(s.unheard(), func(id group.ID) bool { return !w.cell(uint64(id)).lost })
	if len(lost) == 0 || len(w.root.Retired) != len(s.atlas.Root().Retired) || s.planHomes(lost, plan) != nil {
		return
	}
	source := 100 + uint64(len(w.files))
	w.files[source] = 0
	for _, home := range plan.Homes {
		w.files[source] = home.Records
	}
	for _, a := range s.accounts {
		if state := a.home("home"); len(w.files) == 1 && (state.GetPhase() == wire.HomeState_SERVING || state.GetPhase() == wire.HomeState_FROZEN) {
			w.best = max(w.best, state.GetRecords())
		}
	}
	w.commit(s.fence(), s.retirements(plan, source, w.pickTarget(s))...)
}

// takeOver is one call for a recovery, and the page that follows it.
func (w *world) takeOver(recovery *wire.RetiredCell, withFile, redirect bool, pause func()) {
	var homes []*kestrelv1.BackupHome
	if len(recovery.Homes)+len(recovery.LostHomes) > 0 {
		homes = append(homes, &kestrelv1.BackupHome{Name: "home", Lost: len(recovery.Homes) == 0})
	}
	s, intake := w.survey(pause), &kestrelv1.Intake{}
	if !withFile {
		if !s.stranded("home") {
			return
		}
		homes = []*kestrelv1.BackupHome{{Name: "home", Lost: true}}
	}
	t := newTakeover(s, recovery, order{homes: homes, withoutFile: !withFile}, intake)
	if len(t.owed)+len(t.lagging) == 0 || len(intake.Held) > 0 {
		return
	}
	pause()
	if len(t.owed) > 0 && (redirect || s.accounts[group.ID(recovery.Target)] == nil) || t.outranked() {
		if next := proto.CloneOf(directory.Retired(w.root, group.ID(recovery.Group))); next.Floor == recovery.Floor {
			next.Abandoned = append(next.Abandoned, &wire.RetiredCell{Target: next.Target, Floor: next.Floor})
			next.Target = uint64(w.pickTarget(s))
			w.commit(s.fence(), next)
		}
		return
	}
	if steps := t.steps(); len(steps) > 0 {
		for _, step := range steps {
			w.send(w.cell(uint64(step.cell)), step.MoveStep, nil)
			pause()
		}
		return
	}
	w.fill(recovery, t.owed[0].Lost)
}

func (w *world) fill(recovery *wire.RetiredCell, lost bool) {
	target, floor := w.cell(recovery.Target), recovery.Floor
	page := &wire.ExportPage{Source: stamp(recovery.Source, floor), Fence: floor, Revision: floor}
	if lost {
		page.Source = lostRecords
	}
	w.send(target, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Epoch: floor, Page: page}, func(result *wire.Result) {
		if result.Code != wire.Code_OK || !result.Home.Restoring {
			return
		}
		w.record(target.id, floor)
		if lost {
			return
		}
		records := &wire.ExportPage{Source: page.Source, Restore: true}
		for i := range w.files[recovery.Source] {
			records.Records = append(records.Records, &wire.SavedRecord{Key: fmt.Sprintf("home/-%04d", i)})
		}
		w.send(target, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Epoch: result.Home.Epoch, Page: records}, nil)
	})
}

// refill sends what open-home would, or restore --home. Neither asks any other cell than the home's.
func (w *world) refill(restore bool, pause func()) {
	s := w.survey(pause)
	h := s.holders["home"]
	vacant := len(s.unheard()) == 0 && (h.state.GetRestoring() || h.state.GetRecords() == 0 && h.state.GetPhase() == wire.HomeState_SERVING)
	allowed := restore && vacant || awaited(h.state) || halfRecovered(s.atlas.Root(), h.state)
	if h.state == nil || !s.answers(h.cell) || !allowed {
		return
	}
	w.refilled = true
	floor, source := s.atlas.Root().FenceFloor, uint64(givenUp)
	if restore {
		floor, source = uint64(Generation(w.root.FenceFloor)+1)<<lease.GenerationShift, w.random.Uint64()|1<<63
		w.root, _ = directory.Changed(w.root, &wire.Change{Version: w.root.Version, FenceFloor: floor})
	}
	pause()
	cell, page := w.cell(uint64(h.cell)), &wire.ExportPage{Source: source, Fence: floor, Revision: floor}
	w.send(cell, &wire.MoveStep{Step: wire.MoveStep_RESTORE, Epoch: h.epoch + 1, Page: page}, func(result *wire.Result) {
		if result.Code == wire.Code_OK {
			w.send(cell, &wire.MoveStep{Step: wire.MoveStep_INSTALL, Epoch: result.Home.Epoch, Page: &wire.ExportPage{Source: source, Restore: true}}, nil)
		}
	})
}

// operate starts recoveries, repeats any of them, and now and then names another target or does without a file.
func (w *world) operate(yield func(struct{}) bool) {
	live := true
	pause := func() { live = live && yield(struct{}{}) }
	for ; live; pause() {
		switch all := recoveries(w.root); {
		case len(all) == 0 || w.random.IntN(4) == 0:
			w.retire(pause)
		case w.refills && w.random.IntN(4) == 0:
			w.refill(w.random.IntN(2) == 0, pause)
		case w.random.IntN(10) == 0 || w.refills && w.random.IntN(3) == 0:
			w.takeOver(all[len(all)-1], false, false, pause)
		default:
			w.takeOver(all[w.random.IntN(len(all))], true, w.random.IntN(10) == 0, pause)
		}
	}
}

// run returns how the home ends.
func (w *world) run() string {
	first, stopFirst := iter.Pull(w.operate)
	second, stopSecond := iter.Pull(w.operate)
	for range 100 + w.random.IntN(400) {
		w.happen(true)
		[]func() (struct{}, bool){first, second}[w.random.IntN(2)]()
	}
	stopFirst()
	stopSecond()

	// The faults end, and every recovery is repeated to its end.
	for _, c := range w.cells {
		c.away = false
	}
	for range 40 {
		w.retire(func() {})
		for _, recovery := range recoveries(w.root) {
			w.takeOver(recovery, true, false, func() {})
		}
		if w.refilled {
			w.takeOver(newestRecovery(w.root), false, false, func() {})
			w.refill(true, func() {})
		}
		for _, c := range w.cells {
			w.drive(c)
			w.happen(false)
		}
	}
	servers := w.servers()
	if len(servers) == 0 {
		require.False(w.t, w.refilled, "the home cannot be restored")
		require.True(w.t, slices.ContainsFunc(w.cells, func(c *worldCell) bool { return !c.lost && awaited(c.home()) }), "the home is neither served nor closed")
		require.False(w.t, slices.ContainsFunc(recoveries(w.root), func(r *wire.RetiredCell) bool { return len(r.Homes) > 0 }), "the home is closed, and a salvage has it")
		return "closed"
	}
	home := servers[0].home()
	if len(w.files) == 1 && !w.refilled {
		require.GreaterOrEqual(w.t, home.Records, w.best, "a better copy had survived")
	}
	for _, c := range w.cells {
		require.True(w.t, c.lost || c.home().GetBar() <= home.Epoch, "the home can never move to %v", c.id)
	}
	return fmt.Sprint("served after ", min(len(w.files), 2))
}

func TestRandomRecoveriesServeAHomeOnceAndFromItsBestCopy(t *testing.T) {
	t.Parallel()
	ends := map[string]int{}
	// In seed 3065 one recovery has the home and another has lost it, and each could bar the other for ever.
	for i := range uint64(*seeds) {
		seed := 3000 + i
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { ends[newWorld(t, seed).run()]++ }) {
			return
		}
	}
	t.Log(ends)
	require.Len(t, ends, 4, "the runs do not reach every end")
}

func TestRandomRecoveriesBesideOpenHomeAndRestore(t *testing.T) {
	t.Parallel()
	refilled := 0
	for seed := range uint64(*seeds) {
		w := newWorld(t, seed)
		w.refills = true
		if !t.Run(fmt.Sprint(seed), func(t *testing.T) { w.t = t; w.run() }) {
			return
		}
		if w.refilled {
			refilled++
		}
	}
	t.Log(refilled)
	require.Positive(t, refilled)
}
