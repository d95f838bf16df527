package search

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/search/gossip"
	"example.com/kestrel/internal/net/auth"
	"example.com/kestrel/internal/shared/clock"
	"example.com/kestrel/internal/shared/quantity"
	"example.com/kestrel/internal/shared/table"
)

// agentReports is how many reports of a call are read before it is plain that they are not all of one host.
const agentReports = 8

// Report takes none of a request's reports if one is invalid.
func (s *Service) Report(ctx context.Context, request *kestrelv1.ReportRequest) (*kestrelv1.ReportResponse, error) {
	caller := auth.From(ctx)
	if count := len(request.Hosts) + table.Len(request.Compact); count > agentReports && !caller.IsOperator() {
		return nil, caller.Deny("report %d hosts, but only its own host", count)
	}
	if request.ForgetSilent && !caller.IsOperator() {
		return nil, caller.Deny("declare other hosts gone")
	}
	if request.ForgetSilent && s.Forgetting != nil {
		s.Forgetting(ctx)
	}
	if !s.listed() {
		return nil, errUnlisted
	}
	rows, err := readReports(request)
	if err == nil {
		err = s.checkUnits(request)
	}
	if err != nil {
		return nil, invalid(err)
	}
	call := gossip.Call{Order: gossip.Order{Sender: request.Sender, Serial: request.Serial}, SerialElsewhere: request.SerialElsewhere}
	for i := range rows {
		if err := caller.MayReport(rows[i].ID); err != nil {
			return nil, err
		}
	}
	if !s.reportRate.allow(identity(ctx), max(len(rows), 1), time.Now()) {
		s.refusedReports.Store(true)
		return nil, status.Errorf(codes.ResourceExhausted, "the node takes at most %d reports a second", MaxReportsPerSecond)
	}
	var builder table.Builder
	for i := range rows {
		if err := checkOffer(&rows[i].Row); err != nil {
			return nil, invalid(err)
		}
		s.addLeft(&rows[i], &builder)
	}
	var reading clock.Time
	var saved <-chan struct{}
	var enrolled bool
	refusal, err := await(ctx, s, s.upkeep, func(now clock.Time, done func(error)) {
		born := clock.FromMicroseconds(request.Clock.GetMicroseconds())
		reading = s.node.Reading(now)
		var needed uint64
		if request.ForgetSilent {
			if err := s.node.ForgetSilent(now); err != nil {
				done(err)
				return
			}
			needed = s.node.Needed()
		}
		for _, site := range request.OtherSites {
			if call.Order.Sender != 0 && s.node.Knows(site) {
				call.OtherSites = append(call.OtherSites, strings.Clone(site))
			}
		}
		for i := range rows {
			// A read that has just ended came too early to complete these reports.
			if rows[i].Call = call; rows[i].LeftUnknown {
				s.addLeft(&rows[i], &builder)
			}
		}
		refusal := s.node.Report(rows, clock.Epoch(request.Clock.GetEpoch()), born, now)
		saved, enrolled = s.outbox.saving(max(needed, s.node.Needed())), s.node.Enrolled(rows)
		done(refusal)
	})
	switch {
	case err != nil:
		s.refusedReports.Store(true)
		return nil, err
	case errors.Is(refusal, gossip.ErrSiteFull), errors.Is(refusal, gossip.ErrUnread):
		return nil, status.Error(codes.ResourceExhausted, refusal.Error())
	case refusal != nil && !errors.Is(refusal, gossip.ErrStaleClock):
		return nil, invalid(refusal)
	}
	if saved != nil {
		select {
		case <-saved:
		case <-s.stopped:
			return nil, errStopping
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return &kestrelv1.ReportResponse{
		Accepted: refusal == nil, TakesCompact: true, Site: s.layout.Load().Self, Enrolled: enrolled,
		Clock: &kestrelv1.NodeClock{Epoch: uint32(s.epoch), Microseconds: reading.Microseconds()},
	}, nil
}

// Reports serves a steady reporter.
func (s *Service) Reports(stream grpc.BidiStreamingServer[kestrelv1.ReportRequest, kestrelv1.ReportResponse]) error {
	for {
		request, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		response, err := s.Report(stream.Context(), request)
		if err != nil {
			return err
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
}

// checkUnits refuses what a query would be refused for: a unit that is not its attribute's.
func (s *Service) checkUnits(request *kestrelv1.ReportRequest) error {
	layout := s.layout.Load()
	check := func(names []string, given quantity.Unit) error {
		for _, name := range names {
			if unit, _ := layout.Unit(name); unit != quantity.Plain && unit != given {
				return fmt.Errorf("%s is %s, but the report gives %s", name, unit, given)
			}
		}
		return nil
	}
	return errors.Join(check(request.Percentages, quantity.Percent), check(request.Sizes, quantity.Bytes))
}

func readReports(request *kestrelv1.ReportRequest) ([]gossip.Report, error) {
	if count := len(request.Hosts) + table.Len(request.Compact); count > table.MaxReportsPerCall {
		return nil, fmt.Errorf("%d reports in one call are more than the limit of %d", count, table.MaxReportsPerCall)
	}
	if count := len(request.OtherSites); count > table.MaxOtherSites {
		return nil, fmt.Errorf("%d other sites are more than the limit of %d", count, table.MaxOtherSites)
	}
	rows, err := table.DecodeReports(request.Compact)
	if err != nil {
		return nil, err
	}
	compact := len(rows)
	var builder table.Builder
	for _, host := range request.Hosts {
		rows = append(rows, builder.Row(host.GetId(), host.GetAttrs(), host.GetLabels()))
	}
	reports := make([]gossip.Report, len(rows))
	for i, row := range rows {
		reports[i] = gossip.Report{Row: row, Last: i >= compact && request.Hosts[i-compact].GetLast()}
	}
	if len(request.LaterUs) > 0 && len(request.LaterUs) != len(reports) {
		return nil, fmt.Errorf("later_us has %d entries for %d hosts", len(request.LaterUs), len(reports))
	}
	for i, later := range request.LaterUs {
		reports[i].Later = time.Duration(min(later, math.MaxInt64/1000)) * time.Microsecond
	}
	return reports, table.Check(rows)
}
