package overview

import (
	"context"
	"fmt"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/control/quota"
	"example.com/kestrel/internal/wire"
)

// nearlyFull is the part of a quota from which status warns. A home seldom reaches its limit on bytes exactly.
const nearlyFull = 0.9

// LackingQuotas names the cells that do not show this version of the quotas, or a later one.
func (o *Observer) LackingQuotas(ctx context.Context, version uint64) []string {
	cells, lacking := o.askCells(ctx, &wire.StatsQuery{Quotas: true})
	for _, cell := range cells {
		if cell.Stats != nil && cell.QuotasVersion < version {
			lacking = append(lacking, cell.name)
		}
	}
	return lacking
}

// describeQuotas only warns of a full one. It is its tenant's trouble, and must not hold up whoever waits for a healthy cluster.
func describeQuotas(status *kestrelv1.StatusResponse, quotas *wire.Quotas, cells []census) {
	byPrefix := map[string]*kestrelv1.QuotaStatus{}
	for _, public := range quota.Public(quotas) {
		byPrefix[public.Prefix] = &kestrelv1.QuotaStatus{Quota: public}
		status.Quotas = append(status.Quotas, byPrefix[public.Prefix])
	}
	for _, cell := range cells {
		for _, use := range cell.GetQuotas() {
			sum := byPrefix[use.Prefix]
			if sum == nil {
				continue
			}
			sum.Records += use.Records
			sum.Bytes += use.Bytes
			sum.FullHomes += use.FullHomes
			if use.Fullest > sum.Fullest {
				sum.FullestHome, sum.Fullest = use.FullestHome, use.Fullest
			}
		}
	}
	for _, sum := range status.Quotas {
		if sum.Fullest >= nearlyFull {
			status.Warnings = append(status.Warnings, fmt.Sprintf("Home %s uses %.0f%% of the quota of %s.", sum.FullestHome, 100*sum.Fullest, sum.Quota.Prefix))
		}
	}
}
