package client

import (
	"context"
	"fmt"
	"time"

	"example.com/kestrel/api/kestrelv1"
)

// Explanation is the way of a record's write, and what each step takes now.
type Explanation struct {
	Location
	// Owner is name@site, or empty. From is the site at which the way begins: the owner's, or else that of the node that was asked.
	Owner, From string
	Steps       []Step
	// Write is the sum of the steps. Best is what the topology allows from that site, with the leader at the best voter and all voters up.
	Write, Best time.Duration
	// Findings say what makes it slower than that.
	Findings []string
}

// Step is one part of a write's way.
type Step struct {
	// Name is "to_leader", "queue" or "majority", and Detail the same in words.
	Name, Detail string
	Took         time.Duration
	// Measured is false if Took is the topology's figure, because the cell is idle or a node did not answer.
	Measured bool
}

// Explain is [Client.Locate] with the way of a write. It writes nothing, and the record need not exist.
func (c *Client) Explain(ctx context.Context, key string) (Explanation, error) {
	response, err := c.locate(ctx, &kestrelv1.LocateRequest{Key: key, Explain: true})
	if err != nil {
		return Explanation{}, err
	}
	way := response.Explanation
	if way == nil {
		return Explanation{}, fmt.Errorf("%w: the node is of a release before 0.8.0, which explains no writes", ErrRefused)
	}
	duration := func(ms float64) time.Duration {
		return time.Duration(ms * float64(time.Millisecond)).Round(time.Microsecond)
	}
	e := Explanation{Location: locationOf(response), Owner: way.Owner, From: way.From, Write: duration(way.WriteMs), Best: duration(way.BestMs), Findings: way.Findings}
	for _, step := range way.Steps {
		e.Steps = append(e.Steps, Step{Name: step.Name, Detail: step.Detail, Took: duration(step.Ms), Measured: step.Measured})
	}
	return e, nil
}
