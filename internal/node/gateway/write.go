package gateway

import (
	"cmp"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
	"example.com/kestrel/internal/wire/apiwire"
)

const writeKind = "write"

// succession is what becomes of a write whose `after` names one that the cell has refused.
type succession uint8

const (
	// A dependent write is refused, and an independent one applies.
	dependent succession = iota
	independent
	// A negotiable one does neither until its caller has seen that refusal. The schema has always made it
	// dependent, but Go libraries before 0.5.0 send the same message and mean it to be independent. Only a
	// retry tells the two apart, since those leave out an `after` that has been answered.
	negotiable
)

// write is a batch in progress. All that a batch of one record needs is in this one allocation,
// because a node wakes for each write with cold caches.
type write struct {
	task
	routed    route.Operation
	body      wire.Operation
	variant   wire.Operation_Write
	batch     wire.Write
	mutations [1]*wire.Mutation
	first     wire.Mutation
	result    kestrelv1.OperationResult
	// mayRetry says that this is a first attempt, and that its caller is able to make another.
	mayRetry bool
}

func beginWrite(t task, who caller, request *kestrelv1.BatchRequest, deadline time.Time) *route.Operation {
	t.kind = writeKind
	w := &write{task: t, mayRetry: request.GetRequestId() != 0 && !t.retry}
	home, err := t.server.checkBatch(who, request)
	if err != nil {
		w.finish(nil, err)
		return nil
	}
	w.batch.Mutations = w.mutations[:0]
	follows := t.to.succession()
	for i, m := range request.Mutations {
		mutation := &w.first
		if i > 0 {
			mutation = &wire.Mutation{}
		}
		*mutation = wire.Mutation{
			Key: m.Key, Fence: m.Fence, Value: m.Value, Delete: m.Delete,
			ExpectedVersion: m.ExpectedVersion, Sequence: m.Sequence, After: m.After, Expiry: apiwire.Expiry(m.Expiry), Aliases: apiwire.AliasChange(m.Aliases),
			Depends: m.After != 0 && follows != independent, Negotiable: m.After != 0 && follows == negotiable,
		}
		w.batch.Mutations = append(w.batch.Mutations, mutation)
	}
	who.signUnder(&w.body, request.RequestId, w.first.Fence)
	w.body.Retry, w.body.Kind, w.variant.Write = request.Retry, &w.variant, &w.batch
	w.routed = route.Operation{Body: &w.body, Home: home, Deadline: deadline, LastAttempt: request.LastAttempt, Refusal: t.held.refusal(), Done: w.done}
	return t.server.afterClaims(&w.routed)
}

func (w *write) done(_ group.ID, result *wire.Result, err error) {
	w.result.Versions, w.result.AliasLists = result.GetVersions(), apiwire.PublicAliasLists(result.GetAliasLists())
	w.result.Credit = uint32(min(w.routed.Credit, w.server.memory.maxCredit))
	if beat := w.routed.Beat; beat.Period > 0 {
		now := time.Now()
		w.result.BeatPeriodUs, w.result.BeatInUs = uint32(beat.Period.Microseconds()), uint32(beat.Next(now).Sub(now).Microseconds())
	}
	if err == nil && result.Code == wire.Code_AFTER_REFUSAL && w.mayRetry {
		err = failure.New(kestrelv1.Failure_UNKNOWN, "%s: a retry is refused with `after`, and goes ahead without", result.Detail)
	}
	w.finish(&w.result, failure.OfResult(result, err, w.first.Key))
}

func (g *Server) checkBatch(who caller, request *kestrelv1.BatchRequest) (home string, err error) {
	count, size := len(request.GetMutations()), 0
	if count == 0 || count > limits.BatchRecords {
		return "", failure.Invalid("batch has %d records; it must have 1 to %d", count, limits.BatchRecords)
	}
	for i, m := range request.Mutations {
		its, err := who.home(m.Key)
		if err == nil {
			err = checkMutation(who, request, i)
		}
		if err == nil && m.Expiry != nil {
			err = g.checkExpiry(m)
		}
		if err == nil && m.Aliases != nil {
			err = g.checkAliases(who, request, m)
		}
		if err != nil {
			return "", err
		}
		if home = cmp.Or(home, its); its != home {
			return "", failure.Invalid("a batch changes one home, and this one names %q and %q", home, its)
		}
		size += len(m.Value)
	}
	if size > limits.BatchBytes {
		return "", failure.Invalid("batch is %d bytes; the limit is %d", size, limits.BatchBytes)
	}
	return home, nil
}

func checkMutation(who caller, request *kestrelv1.BatchRequest, i int) error {
	m := request.Mutations[i]
	switch {
	case m.Sequence != 0 && who.session == 0:
		return failure.Invalid("%s: a sequence needs a session", m.Key)
	case m.After != 0 && m.After >= m.Sequence:
		return failure.Invalid("%s: a write can come only after a lower sequence", m.Key)
	case request.Retry && (m.Sequence == 0 || request.RequestId == 0):
		return failure.Invalid("%s: only a write with a sequence and a request ID can be retried", m.Key)
	case m.Delete && len(m.Value) > 0:
		return failure.Invalid("%s: a delete carries no value", m.Key)
	}
	for _, earlier := range request.Mutations[:i] {
		if earlier.Key == m.Key {
			return failure.Invalid("%s is in the batch twice", m.Key)
		}
	}
	return failure.OfInput(limits.Value(m.Value))
}
