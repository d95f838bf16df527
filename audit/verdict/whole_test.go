package verdict

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/audit/record"
)

// whole is a legal history of the calls that move whole records: a creates a chain and b asks for it, a create ends
// unknown and b inherits its value, a guest drains a record to b, and a program under hold gives way to another.
func whole() story {
	type entry = record.Entry
	s, ok := story{}, record.OK
	for i := range uint64(record.ChainLength) {
		key, value := fmt.Sprint("h/chain-", i), fmt.Sprint("v", i)
		s.add(fmt.Sprint("create ", i), "a#0", record.Acquire, 1, 1.1, entry{Outcome: ok, Key: key, Fence: 1 + i})
		s.add(fmt.Sprint("value ", i), "a#0", record.Put, 1, 1.1, entry{Outcome: ok, Key: key, Fence: 1 + i, Detail: record.Created, Value: value, Version: 1, Batch: "c"})
		s.add(fmt.Sprint("grant a ", i), "a#0", record.Event, 1.1, 1.1, entry{Detail: "granted", Key: key, Fence: 1 + i, Owner: "a", Value: value, Version: 1, Mates: 3})
		s.add(fmt.Sprint("grant b ", i), "b#0", record.Event, 3, 3, entry{Detail: "granted", Key: key, Fence: 4 + i, Owner: "b", Value: value, Version: 1, Mates: 3})
		s.add(fmt.Sprint("list ", i), "a#0", record.Get, 4, 4.1, entry{Outcome: ok, Key: key, Fence: 4 + i, Owner: "b", Value: value, Version: 1})
	}
	s.add("request", "b#0", record.Acquire, 2, 3, entry{Outcome: ok, Key: "h/" + record.ChainHandle, Fence: 5})

	const made = "h/made-0"
	s.add("unknown", "a#0", record.Put, 1, 2, entry{Outcome: record.Unknown, Key: made, Detail: record.Created, Value: "m"})
	s.add("heir", "b#0", record.Event, 3, 3, entry{Detail: "granted", Key: made, Fence: 11, Owner: "b", Pushed: true, Value: "m", Version: 1})
	s.add("exists", "a#0", record.Put, 2.5, 4.1, entry{Outcome: record.Exists, Key: made, Detail: record.Created, Value: "n"})

	const left = "h/left-0"
	s.add("left", "guest#0", record.Put, 1, 1.1, entry{Outcome: ok, Key: left, Fence: 20, Detail: record.Created, Value: "l", Version: 1})
	s.add("drain", "guest#0", record.DrainTo, 2, 3, entry{Outcome: ok, Key: left, Fence: 20, Owner: "b"})
	s.add("successor", "b#0", record.Event, 3, 3, entry{Detail: "granted", Key: left, Fence: 21, Owner: "b", Pushed: true, Value: "l", Version: 1})

	const guarded = "h/guarded-0"
	s.add("descendant", "worker#30#d", record.Belief, 2, 2, entry{Key: guarded, Fence: 30})
	s.add("next hold", "runner", record.Get, 3, 3.1, entry{Outcome: ok, Key: guarded, Fence: 31, Owner: "hold-b"})
	return s
}

func TestWholeRecordsPass(t *testing.T) { require.Empty(t, whole().rules()) }

func TestPlantedErrorsInWholeRecordsAreNoticed(t *testing.T) {
	for _, planted := range []struct {
		name, rule string
		plant      func(story)
	}{
		{"an heir gets a half-created record", "never-blank", func(s story) { s["heir"].Value, s["heir"].Version = "", 0 }},
		{"an acquire of what must exist creates it", "never-blank", func(s story) {
			s.add("blank", "a#0", record.Get, 5, 5.1, record.Entry{Outcome: record.OK, Key: "h/made-1", Fence: 40, Owner: "a"})
		}},
		{"a create replaces a record", "saved", func(s story) { s["exists"].Outcome, s["exists"].Fence, s["exists"].Version = record.OK, 12, 1 }},
		{"a create that was told of the record applies", "refused-never-applies", func(s story) { s["heir"].Value = "n" }},
		{"a bundle is created in part", "batch-atomic", func(s story) {
			s["value 2"].Outcome = record.Unknown
			for _, name := range []string{"grant a 2", "grant b 2", "list 2"} {
				delete(s, name)
			}
		}},
		{"work starts on a part of a chain", "whole-bundle", func(s story) { s["grant b 0"].Mates = 1 }},
		{"a chain has two owners", "whole-bundle", func(s story) { s["list 2"].Owner, s["list 2"].Fence = "c", 9 }},
		{"a failed request is granted", "failed-acquire", func(s story) { s["request"].Outcome, s["request"].Fence = record.Unknown, 0 }},
		{"a drain goes to another", "drains-to", func(s story) { s["successor"].Owner = "c" }},
		{"a drain goes to nobody", "drains-to", func(s story) { delete(s, "successor") }},
		{"a descendant works on under the next owner", "one-believer", func(s story) { s["descendant"].Call = at(3.2) }},
	} {
		t.Run(planted.name, func(t *testing.T) {
			s := whole()
			planted.plant(s)
			require.Contains(t, s.rules(), planted.rule)
		})
	}
}
