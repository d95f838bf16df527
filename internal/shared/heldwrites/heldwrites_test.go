package heldwrites

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAHolderHearsOnlyOfItsProgramsWritesUnderItsFence(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has abstract sockets")
	}
	notices, heard := Listen(), make(chan string, 8)
	defer notices.Close()
	note := func(event string) func(int) func() {
		return func(bytes int) func() {
			heard <- fmt.Sprint(event, bytes)
			return func() { heard <- writeAnswered }
		}
	}
	go notices.Forward("home/key", 7, note(writeSent), note(fixedWriteSent))
	_, setting, _ := strings.Cut(notices.Setting(), "=")
	t.Setenv(holderVariable, setting+"guess")
	tellHolder(writeSent, "home/key", 7, 42)
	t.Setenv(holderVariable, setting)
	tellHolder(writeSent, "home/other", 7, 42)
	tellHolder(writeSent, "home/key", 6, 42)
	tellHolder(writeSent, "home/key", 7, 42)
	tellHolder(writeAnswered, "home/key", 7, 42)
	require.Equal(t, []string{writeSent + "42", writeAnswered}, []string{<-heard, <-heard})
	tellHolder(fixedWriteSent, "home/key", 7, 42)
	require.Equal(t, fixedWriteSent+"42", <-heard)

	// A holder that is paused or gone holds no write up.
	paused := Listen()
	_, setting, _ = strings.Cut(paused.Setting(), "=")
	t.Setenv(holderVariable, setting)
	for range 20 {
		tellHolder(writeSent, "home/key", 7, 42)
	}
	paused.Close()
	tellHolder(writeSent, "home/key", 7, 42)
}

func TestAHolderTellsOnlyItsProgramWhereItsSessionIs(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has abstract sockets")
	}
	holder := Listen()
	defer holder.Close()
	holder.StandIn = func(addr string) string { return map[string]string{"own:7400": "neighbour:7400"}[addr] }
	go holder.Forward("home/key", 7, nil, nil)
	_, setting, _ := strings.Cut(holder.Setting(), "=")
	t.Setenv(holderVariable, setting)
	require.Eventually(t, func() bool { return StandIn("own:7400") == "neighbour:7400" }, time.Minute, time.Millisecond)
	require.Empty(t, StandIn("other:7400"))
	t.Setenv(holderVariable, setting[:len(setting)-1])
	require.Empty(t, StandIn("own:7400"))
}
