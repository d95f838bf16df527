package actor

import (
	"context"
	"net"
	"sync"
	"time"

	"example.com/kestrel/audit/record"
	"example.com/kestrel/client"
)

// gate holds up what a client sends, as a full socket or a starved sender does.
type gate struct{ sync.RWMutex }

type gatedConn struct {
	net.Conn
	gate *gate
}

func (c gatedConn) Write(p []byte) (int, error) {
	c.gate.RLock()
	defer c.gate.RUnlock()
	return c.Conn.Write(p)
}

// visit is the life of one host, on a connection that no other host uses meanwhile. It starts with
// or without an announcement, may have its reports held up, and stops with or without a word.
func (a *actor) visit(to *client.Client, way *gate) {
	host := a.newHost(a.Log.Unique())
	tell := func(kind record.Kind, call func(context.Context, ...string) error) {
		e := a.Log.Begin(record.Entry{Kind: kind, Hosts: []record.Host{host}})
		a.Log.End(e, call(context.Background(), host.ID))
	}
	report := func(count int) {
		for ; count > 0 && a.traffic.Err() == nil; count-- {
			host.Serial++
			a.send(to, host)
			sleep(a.traffic, client.ReportInterval)
		}
	}
	if a.draw(3) != 0 {
		tell(record.Announce, to.Announce)
	}
	report(pick(a, []int{0, 0, 1, 3, 7}))
	if a.rough() {
		held := a.Log.Begin(record.Entry{Kind: record.Hold, Detail: host.ID})
		way.Lock()
		report(3 + a.draw(10))
		way.Unlock()
		a.Log.End(held, nil)
	}
	report(a.draw(9))
	switch {
	case a.rough() && a.draw(2) == 0:
	case a.draw(2) == 0:
		tell(record.Retire, to.Retire)
	default:
		host.Serial, host.Last = host.Serial+1, true
		a.send(to, host)
	}
	sleep(a.traffic, time.Duration(a.draw(1000))*time.Millisecond)
}
