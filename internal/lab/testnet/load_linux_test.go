package testnet

import (
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// BenchmarkReferenceLoad offers the router the traffic of the reference workload, one second an
// iteration: 150 MB over 2,000 connections, 60,000 datagrams, and once a burst of 130 MB.
func BenchmarkReferenceLoad(b *testing.B) {
	const (
		regions, senders     = 5, 20
		connsPerSender       = 100
		steps                = 500 // A second.
		writes, writeBytes   = 5, 3000
		datagrams            = 6
		burstConns, burstLen = 40, 130 << 20 / 40
	)
	n := start(b, Reference(regions))
	dial := func(pair int) (conn net.Conn) {
		from := pair % regions
		listener := listenTCP(b, n, (from+1+pair/regions%(regions-1))%regions)
		go func() {
			if accepted, err := listener.Accept(); err == nil {
				_, _ = io.Copy(io.Discard, accepted)
				_ = accepted.Close()
			}
		}()
		conn, err := n.Dial(b.Context(), from, "tcp", listener.Addr().String())
		must(b, err)
		b.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	conns := make([]net.Conn, senders*connsPerSender+burstConns)
	var group sync.WaitGroup
	for i := range conns {
		group.Go(func() { conns[i] = dial(i) })
	}
	group.Wait()
	sockets := make([]*net.UDPConn, senders)
	for i := range sockets {
		sockets[i] = listenUDP(b, n, SiteAddr(i%regions, i))
		go func() { _, _ = io.Copy(io.Discard, sockets[i]) }()
	}
	payload := make([]byte, burstLen)
	for _, conn := range conns[senders*connsPerSender:] {
		time.AfterFunc(time.Second, func() { _, _ = conn.Write(payload) })
	}

	before := await(b, n, func(Stats) bool { return true })
	for b.Loop() {
		began := time.Now()
		for sender := range senders {
			group.Go(func() {
				for step := range steps {
					time.Sleep(time.Until(began.Add(time.Duration(step+1) * time.Second / steps)))
					for i := range writes {
						_, _ = conns[sender*connsPerSender+(step*writes+i)%connsPerSender].Write(payload[:writeBytes])
					}
					for range datagrams {
						_, _ = sockets[sender].WriteTo(payload[:200], sockets[(sender+1)%senders].LocalAddr())
					}
				}
			})
		}
		group.Wait()
	}
	after, seconds := await(b, n, func(Stats) bool { return true }), b.Elapsed().Seconds()
	b.ReportMetric((after.RouterCPU-before.RouterCPU).Seconds()/seconds, "router-cores")
	b.ReportMetric(float64(after.TCP.Bytes-before.TCP.Bytes)/1e6/seconds, "tcp-MB/s")
	b.ReportMetric(float64(after.UDP.Packets)/seconds, "datagrams/s")
	b.ReportMetric(float64(after.Late)/float64(after.TCP.Packets+after.UDP.Packets)*100, "late-%")
	b.ReportMetric(after.MaxLate.Seconds()*1e3, "max-late-ms")
	b.ReportMetric(float64(after.Overflow), "overflow")
}
