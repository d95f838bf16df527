package lease

import (
	"maps"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// memoryTable implements replica.Table.
type memoryTable map[string][]byte

func (t memoryTable) Get(key string) ([]byte, bool) {
	value, found := t[key]
	return value, found
}
func (t memoryTable) Set(key string, value []byte) { t[key] = append([]byte{}, value...) }
func (t memoryTable) Delete(key string)            { delete(t, key) }

// ReadAhead implements replica.Ordered. It leaves out every other key, as it may.
func (t memoryTable) ReadAhead(prefix, from string, _ int, visit func(string, []byte)) {
	for key, value := range t {
		if strings.HasPrefix(key, prefix) && key >= from && key[len(key)-1]%2 == 1 {
			visit(key, value)
		}
	}
}

func (t memoryTable) scan(prefix string, visit func(string, []byte) error) error {
	for _, key := range slices.Sorted(maps.Keys(t)) {
		if strings.HasPrefix(key, prefix) {
			if err := visit(key, t[key]); err != nil {
				return err
			}
		}
	}
	return nil
}

// testCell drives a state as its log would. It serves the home "h".
type testCell struct {
	*State
	heard     testTimer
	t         require.TestingT
	memory    memoryTable
	last, ids uint64
}

func emptyCell(t require.TestingT) *testCell {
	c := &testCell{t: t, memory: memoryTable{}}
	c.State = NewTimed(&c.heard)
	require.NoError(t, c.Load(c.memory, c.memory.scan))
	return c
}

func newCell(t require.TestingT) *testCell {
	c := emptyCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "h"}}})
	return c
}

// restart saves the state and loads it into a new one.
func (c *testCell) restart() {
	c.Save()
	c.heard = testTimer{}
	c.State = NewTimed(&c.heard)
	require.NoError(c.t, c.Load(c.memory, c.memory.scan))
}

func (c *testCell) command(command *wire.Command) []*wire.Result {
	c.last++
	var results wire.Results
	require.NoError(c.t, results.UnmarshalVT(c.Apply(c.last, wire.Encode(command), true)))
	if c.records.len() <= mostChecked {
		c.checkIndexes()
	}
	return results.Results
}

// all applies operations in one entry. Those sent for the first time get an ID and a fresh Since.
func (c *testCell) all(operations ...*wire.Operation) []*wire.Result {
	for _, operation := range operations {
		if operation.Id == 0 {
			c.ids++
			operation.Id, operation.Since = c.ids, c.last
		}
	}
	return c.command(&wire.Command{Operations: operations})
}

func (c *testCell) do(operation *wire.Operation) *wire.Result { return c.all(operation)[0] }

func (c *testCell) expect(code wire.Code, operation *wire.Operation) *wire.Result {
	result := c.do(operation)
	require.Equal(c.t, code.String(), result.Code.String(), result.Detail)
	return result
}

func (c *testCell) ok(operation *wire.Operation) *wire.Result {
	return c.expect(wire.Code_OK, operation)
}

func (c *testCell) ask(query *wire.Query) (*wire.Answer, bool) {
	encoded, news := c.Query(wire.Encode(query))
	answer := &wire.Answer{}
	require.NoError(c.t, answer.UnmarshalVT(encoded))
	return answer, news
}

func (c *testCell) read(key string) *wire.Record {
	answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Get{Get: key}})
	require.Equal(c.t, wire.Code_OK, answer.Code)
	return answer.Records[0]
}

func (c *testCell) take(session uint64, key string) uint64 {
	return c.ok(acquire(session, key)).Grant.Fence
}

func (c *testCell) expiry(session uint64) []*wire.SessionRound {
	found, _ := c.Session(SessionID(session))
	return []*wire.SessionRound{{Session: session, Round: found.Round}}
}

// controller names session 1 "b@site", session 2 "c@site", and so on.
func controller(session uint64) *wire.Controller {
	return &wire.Controller{Name: string(rune('a' + session%26)), Site: "site", TtlMs: 1700, Pool: "pool", Failback: session%2 == 1}
}

func acquire(session uint64, key string) *wire.Operation {
	kind := &wire.Operation_Acquire{Acquire: &wire.Acquire{Key: key, Queue: true, Controller: controller(session)}}
	return &wire.Operation{Session: session, Kind: kind}
}

func standBy(session uint64, capacity uint32) *wire.Operation {
	return &wire.Operation{Session: session, Kind: &wire.Operation_Attach{Attach: &wire.Attach{Controller: controller(session), Capacity: &capacity}}}
}

func write(mutations ...*wire.Mutation) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Write{Write: &wire.Write{Mutations: mutations}}}
}

func release(session uint64, how *wire.Release) *wire.Operation {
	return &wire.Operation{Session: session, Kind: &wire.Operation_Release{Release: how}}
}

func revoke(key string, force bool) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Revoke{Revoke: &wire.Revoke{Key: key, Force: force}}}
}

func cancel(session uint64, key string, id uint64) *wire.Operation {
	return &wire.Operation{Session: session, Kind: &wire.Operation_Cancel{Cancel: &wire.Cancel{Key: key, Acquire: id}}}
}

func raise(floor uint64) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_RaiseFences{RaiseFences: &wire.RaiseFences{Floor: floor}}}
}

func moveStep(step wire.MoveStep_Step, epoch uint64, page *wire.ExportPage) *wire.Operation {
	return &wire.Operation{Kind: &wire.Operation_Move{Move: &wire.MoveStep{Step: step, Home: "h", Epoch: epoch, Target: 9, Page: page}}}
}

func deal(sessions ...uint64) *wire.Deal {
	named := &wire.Deal{}
	for _, session := range sessions {
		named.Heirs = append(named.Heirs, &wire.Deal_Heir{Session: session})
	}
	return named
}

// moveTo moves "h" to another cell, and returns how many pages that took.
func (c *testCell) moveTo(target *testCell, epoch uint64) (pages int) {
	c.ok(moveStep(wire.MoveStep_FREEZE, epoch, nil))
	for after := ""; pages == 0 || after != ""; pages++ {
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_Export{Export: &wire.ExportQuery{Home: "h", After: after}}})
		after = target.ok(moveStep(wire.MoveStep_INSTALL, epoch, answer.Page)).Home.Installed
		target.restart()
	}
	c.ok(moveStep(wire.MoveStep_FINISH, epoch, nil))
	return pages
}

// allRecords has the records by key.
func (c *testCell) allRecords() map[string]*record {
	records := map[string]*record{}
	c.ordered.Ascend(func(r *record) bool {
		records[r.key] = c.records.find(r.key)
		return true
	})
	require.Equal(c.t, len(records), c.records.len())
	return records
}
