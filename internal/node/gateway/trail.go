package gateway

import (
	"fmt"
	"strings"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/node/trail"
)

// noteOperator puts an operator's use of a record on the audit trail. A development cluster has no certificates, and
// so nobody to name.
func (g *Server) noteOperator(who caller, op *kestrelv1.Operation) {
	if g.config.Trail == nil || who.Withdrawn == nil || op.GetGet() != nil {
		return
	}
	g.config.Trail.Note(trail.Record, who.name, who.connection, func() (action, outcome string) { return describeOperation(op), "asked" })
}

func describeOperation(op *kestrelv1.Operation) string {
	switch request := op.Kind.(type) {
	case *kestrelv1.Operation_Acquire:
		return "acquire " + request.Acquire.GetKey()
	case *kestrelv1.Operation_Cancel:
		return "cancel " + request.Cancel.GetKey()
	case *kestrelv1.Operation_Release:
		if to := request.Release.GetTo(); to != "" {
			return fmt.Sprintf("hand %s to %s", request.Release.Key, to)
		}
		return "release " + request.Release.GetKey()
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
