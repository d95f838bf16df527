// Package presence lets one process prove that another on its machine has ended.
//
// A process's presence is a Unix socket with a random abstract name, which it never closes. The kernel frees
// the name only when every process that has the socket has ended or replaced its program. So a paused process is
// present, and so is one whose forked child lives on. The proof is to find a name present, and later absent.
// No proxy can fake that, and a process of another machine or network namespace is never found present.
//
// Only Linux has such names. Elsewhere no process has a presence.
package presence

import (
	"crypto/rand"
	"os"
	"sync"

	"example.com/kestrel/internal/shared/perprocess"
)

// Variable set to "off" leaves a process without a presence. That is for one that is checkpointed, killed and restored.
const Variable = "KESTREL_PRESENCE"

// nameBytes makes names too many to guess or to repeat.
const nameBytes = 16

// Name identifies a presence.
type Name []byte

// State is what the kernel says of a name.
type State int

// Unknown means that the kernel could not be asked, as when the asker is out of descriptors.
const (
	Unknown State = iota
	Present
	Absent
)

var own = perprocess.Value(func() func() (Name, *os.File) { return sync.OnceValues(create) })

func create() (Name, *os.File) {
	if os.Getenv(Variable) == "off" {
		return nil, nil
	}
	name := make(Name, nameBytes)
	rand.Read(name)
	socket, err := bind(name)
	if err != nil {
		return nil, nil
	}
	return name, socket
}

// Own returns this process's presence, or nil. A child that is given the socket keeps the process present.
// Nobody may close it.
func Own() (name Name, socket *os.File) { return own()() }

// Look asks the kernel. It never waits, and the process that is looked for notices nothing.
func (n Name) Look() State {
	if len(n) != nameBytes {
		return Unknown
	}
	return look(n)
}
