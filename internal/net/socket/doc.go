// Package socket reads and writes non-blocking sockets without telling the Go scheduler.
//
// The standard library announces every system call, and in a mostly idle process the announcement
// wakes the runtime's monitor thread, which then polls until the process is idle again. For a node
// that handles one small message at a time that costs more than the message. A call on a
// non-blocking socket cannot wait, so it needs no monitor. Waiting, deadlines and closing remain
// the standard library's.
package socket
