package budget

import "golang.org/x/sys/unix"

// connectionBytes is the node's memory for each client connection: a few times what an idle one takes.
const connectionBytes = 256 << 10

const (
	callPercent    = 33
	messagePercent = 12
)

// CallBytes is the memory for the calls that clients have open. It has no ceiling, since a larger
// machine serves more sessions.
func CallBytes() int64 { return Memory() / 100 * callPercent }

// MessageBytes is the memory for those calls' decoded requests and unsent answers. Much of it is also
// counted in the shares.
func MessageBytes() int64 { return Memory() / 100 * messagePercent }

// ClientConnections is how many connections clients may have open. They get half of the process's
// descriptors, so that its files and its peers always find one.
func ClientConnections() int {
	most := uint64(Memory() / connectionBytes)
	if descriptors := (unix.Rlimit{}); unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors) == nil {
		most = min(most, descriptors.Cur/2)
	}
	return int(most)
}
