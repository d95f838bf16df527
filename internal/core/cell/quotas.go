package cell

import "example.com/kestrel/internal/wire"

// AdoptQuotas has a leader put the root's quotas into the log if they are newer than the cell's, and reports
// whether it proposed them. Advance must follow then.
func (c *Cell) AdoptQuotas(quotas *wire.Quotas) bool {
	if quotas.GetVersion() <= c.state.QuotasVersion() || c.adoptingQuotas {
		return false
	}
	// A new prefix's records are counted in one step, which must not come before a failover's grants.
	if !c.Leading() || c.deals > 0 {
		return false
	}
	c.adoptingQuotas = true
	c.propose(&wire.Command{Quotas: quotas}, 0, func(bool) { c.adoptingQuotas = false })
	return true
}

// QuotaUse is what the cell's homes have under each quota.
func (c *Cell) QuotaUse() []*wire.QuotaUse { return c.state.QuotaUse() }
