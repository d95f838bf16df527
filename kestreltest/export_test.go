package kestreltest

// Stall delays all that the cluster sends to the machine.
func (m *Machine) Stall() (resume func()) {
	m.network.stall(incoming)
	return func() { m.network.stall(0) }
}
