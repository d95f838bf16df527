package lease

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

// quotaModel knows only the size of each record's value.
type quotaModel struct {
	quotas *wire.Quotas
	sizes  map[string]int
}

func usedUnder(prefix string, sizes map[string]int) (records, bytes uint64) {
	for key, size := range sizes {
		if limits.Covers(prefix, key) {
			records, bytes = records+1, bytes+uint64(len(key)+size)
		}
	}
	return records, bytes
}

// change applies mutations if no quota is passed by growth, and returns the code that the cell must give.
func (m *quotaModel) change(mutations ...*wire.Mutation) wire.Code {
	next := maps.Clone(m.sizes)
	for _, mutation := range mutations {
		next[mutation.Key] = len(mutation.Value)
	}
	for _, q := range m.quotas.List {
		records, bytes := usedUnder(q.Prefix, m.sizes)
		nextRecords, nextBytes := usedUnder(q.Prefix, next)
		if q.Records != nil && nextRecords > max(records, *q.Records) || q.Bytes != nil && nextBytes > max(bytes, *q.Bytes) {
			return wire.Code_OVER_QUOTA
		}
	}
	for _, mutation := range mutations {
		if mutation.Delete {
			delete(next, mutation.Key)
		}
	}
	m.sizes = next
	return wire.Code_OK
}

func TestQuotasRefuseExactlyTheGrowthThatPassesThem(t *testing.T) {
	keys := rapid.SliceOfNDistinct(rapid.SampledFrom([]string{"h/a/1", "h/a/2", "h/a/x/1", "h/a/x/2", "h/b/1", "h/b/2", "h/c"}), 1, 3, rapid.ID)
	prefixes := rapid.SliceOfDistinct(rapid.SampledFrom([]string{"h/", "h/a/", "*/a/", "*/a/x/", "h/b", "h2/", "h."}), rapid.ID)
	rapid.Check(t, func(t *rapid.T) {
		c, model := newCell(t), quotaModel{&wire.Quotas{}, map[string]int{}}
		owner, epoch := uint64(2), uint64(0)
		value := func() []byte { return make([]byte, rapid.IntRange(0, 40).Draw(t, "size")) }
		t.Repeat(map[string]func(*rapid.T){
			"set quotas": func(t *rapid.T) {
				older := model.quotas
				model.quotas = &wire.Quotas{Version: older.Version + 1}
				for _, prefix := range prefixes.Draw(t, "prefixes") {
					model.quotas.List = append(model.quotas.List, &wire.Quota{
						Prefix: prefix, Records: rapid.Ptr(rapid.Uint64Range(0, 5), true).Draw(t, "records"), Bytes: rapid.Ptr(rapid.Uint64Range(0, 120), true).Draw(t, "bytes"),
					})
				}
				c.command(&wire.Command{Quotas: model.quotas})
				c.command(&wire.Command{Quotas: older})
			},
			"acquire": func(t *rapid.T) {
				key := keys.Draw(t, "keys")[0]
				if _, exists := model.sizes[key]; !exists {
					c.expect(model.change(&wire.Mutation{Key: key}), acquire(owner, key))
				}
			},
			"create": func(t *rapid.T) {
				var made []*wire.Mutation
				for _, key := range keys.Draw(t, "keys") {
					if _, exists := model.sizes[key]; !exists {
						made = append(made, &wire.Mutation{Key: key, Value: value()})
					}
				}
				if len(made) > 0 {
					operation := acquire(owner, made[0].Key)
					operation.GetAcquire().Create, operation.GetAcquire().Bundle = made, "bundle"
					if want := model.change(made...); want == wire.Code_OK && len(made) > 1 {
						c.expect(wire.Code_QUEUED, operation)
					} else {
						c.expect(want, operation)
					}
				}
			},
			"write": func(t *rapid.T) {
				var batch []*wire.Mutation
				for _, key := range keys.Draw(t, "keys") {
					if _, exists := model.sizes[key]; !exists {
						continue
					}
					m := &wire.Mutation{Key: key, Fence: c.read(key).Fence, Delete: rapid.IntRange(0, 3).Draw(t, "delete") == 3}
					if !m.Delete {
						m.Value = value()
					}
					batch = append(batch, m)
				}
				if len(batch) > 0 {
					c.expect(model.change(batch...), write(batch...))
				}
			},
			"fail over": func(t *rapid.T) {
				heir := owner + 2
				c.ok(standBy(owner, 0))
				c.ok(standBy(heir, 100))
				c.command(&wire.Command{Expire: c.expiry(owner), Deal: deal(heir)})
				owner = heir
				for key := range model.sizes {
					require.Equal(t, fullName(controller(heir)), c.read(key).Owner)
				}
			},
			"move": func(t *rapid.T) {
				target := emptyCell(t)
				if rapid.Bool().Draw(t, "the quotas arrive first") {
					target.command(&wire.Command{Quotas: model.quotas})
				}
				epoch++
				c.moveTo(target, epoch)
				require.Empty(t, c.QuotaUse())
				c = target
				c.command(&wire.Command{Quotas: model.quotas})
			},
			"restart": func(*rapid.T) { c.restart() },
			"": func(t *rapid.T) {
				uses := map[string]*wire.QuotaUse{}
				for _, use := range c.QuotaUse() {
					uses[use.Prefix] = use
				}
				for _, q := range model.quotas.List {
					records, bytes := usedUnder(q.Prefix, model.sizes)
					require.Equal(t, [2]uint64{records, bytes}, [2]uint64{uses[q.Prefix].GetRecords(), uses[q.Prefix].GetBytes()}, q.Prefix)
				}
				require.Len(t, c.allRecords(), len(model.sizes))
			},
		})
	})
}

func BenchmarkWriteUnderQuotas(b *testing.B) {
	for name, prefixes := range map[string][]string{"none": nil, "two": {"h/", "*/tenant/"}} {
		b.Run(name, func(b *testing.B) {
			c, quotas := newCell(b), &wire.Quotas{Version: 1}
			for _, prefix := range prefixes {
				quotas.List = append(quotas.List, &wire.Quota{Prefix: prefix, Bytes: new(uint64(1 << 30))})
			}
			c.command(&wire.Command{Quotas: quotas})
			operation := write(&wire.Mutation{Key: "h/tenant/key", Fence: c.take(1, "h/tenant/key"), Value: make([]byte, 64)})
			for b.Loop() {
				c.last++
				operation.Id, operation.Since = c.last+100, c.last
				c.Apply(c.last, wire.Encode(&wire.Command{Operations: []*wire.Operation{operation}}), false)
			}
		})
	}
}

func TestARefusedAcquireNamesTheKeysOfTheWidestFullQuota(t *testing.T) {
	c := newCell(t)
	c.setQuotas(&wire.Quotas{Version: 1, List: []*wire.Quota{
		{Prefix: "h/gpu-1", Records: new(uint64(0))}, {Prefix: "*/gpu-", Records: new(uint64(0))}, {Prefix: "h/", Records: new(uint64(9))},
	}})
	require.Equal(t, "h/gpu-", c.expect(wire.Code_OVER_QUOTA, acquire(1, "h/gpu-1")).QuotaKeys)
}

// This is a known issue.
func TestAQuotaStillHasNoTotalOverHomes(t *testing.T) {
	c := newCell(t)
	c.ok(&wire.Operation{Kind: &wire.Operation_AddHome{AddHome: &wire.AddHome{Home: "other"}}})
	c.setQuotas(&wire.Quotas{Version: 1, List: []*wire.Quota{{Prefix: "*/team/", Records: new(uint64(1))}}})
	c.take(1, "h/team/1")
	c.expect(wire.Code_OVER_QUOTA, acquire(1, "h/team/2"))
	c.take(1, "other/team/1")
}
