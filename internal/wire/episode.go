package wire

// Planned reports whether records that move for this cause are no failover.
func (c Episode_Cause) Planned() bool { return c != Episode_SILENT && c != Episode_CRASHED }
