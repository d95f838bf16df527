package gateway

import (
	"fmt"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/trail"
	"example.com/kestrel/internal/wire"
)

// noteOperator puts an operator's use of a record on the audit trail. A development cluster has no certificates, and
// so nobody to name.
func (g *Server) noteOperator(who caller, op *kestrelv1.Operation) {
	if g.audits(who) && op.GetGet() == nil {
		g.config.Trail.Note(trail.Record, who.name, who.connection, func() (action, outcome string) { return describeOperation(op), "asked" })
	}
}

// notePushed is noteOperator for a record that no request of the session may have named: one that it inherits, is handed, or
// gets with the rest of a bundle. A recall counts too, since it may be the first that the session is sent of its lease.
func (g *Server) notePushed(who caller, grant *wire.Grant) {
	named := grant.Acquire != 0 && grant.Bundle == ""
	if !g.audits(who) || named || grant.Repeated {
		return
	}
	outcome := "granted"
	if grant.Recalled {
		outcome = "recalled"
	}
	g.config.Trail.Note(trail.Record, who.name, who.connection, func() (string, string) { return "receive " + grant.Key, outcome })
}

func (g *Server) audits(who caller) bool {
	return g.config.Trail != nil && who.IsOperator() && who.Withdrawn != nil
}

func describeOperation(op *kestrelv1.Operation) string {
	switch request := op.Kind.(type) {
	case *kestrelv1.Operation_Acquire:
		acquires := []string{"acquire " + request.Acquire.GetKey()}
		for _, mate := range request.Acquire.GetCreate().GetMates() {
			acquires = append(acquires, "acquire "+mate.Key)
		}
		return strings.Join(acquires, ", ")
	case *kestrelv1.Operation_Cancel:
		return "cancel " + request.Cancel.GetKey()
	case *kestrelv1.Operation_Release:
		what := request.Release.GetKey()
		if fences := request.Release.GetBundleFences(); len(fences) > 0 {
			what += fmt.Sprint(" and its bundle's fences ", fences)
		}
		if to := request.Release.GetTo(); to != "" {
			return fmt.Sprintf("hand %s to %s", what, to)
		}
		return "release " + what
	}
	var writes []string
	for _, m := range op.GetBatch().GetMutations() {
		if m.Delete {
			writes = append(writes, "delete "+m.Key)
		} else {
			writes = append(writes, "put "+m.Key)
		}
	}
	return strings.Join(writes, ", ")
}
