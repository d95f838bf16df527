package client

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestTheDefaultDialerShowsHowManyBytesHaveCrossed(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	c, err := Dial([]string{listener.Addr().String()})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.current.data.Connect()
	far, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer far.Close()
	const preface = 24
	if _, err := io.CopyN(io.Discard, far, preface); err != nil {
		t.Fatal(err)
	}
	for end := time.Now().Add(4 * time.Second); c.current.watch.progress().Acknowledged < preface; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the client sees no progress")
		}
	}
}
