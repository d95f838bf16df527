package client

import (
	"context"
	"errors"
	"iter"
	"time"
)

var errPending = errors.ErrUnsupported

type Session struct{}
type Lease struct{}

func (c *Client) Get(ctx context.Context, key string) (Record, error) { return Record{}, errPending }
func (c *Client) Locate(ctx context.Context, key string) (Location, error) {
	return Location{}, errPending
}
func (c *Client) List(ctx context.Context, filter Filter) iter.Seq2[Record, error] { return nil }
func (c *Client) Watch(ctx context.Context, prefix string, after uint64) iter.Seq2[Change, error] {
	return nil
}
func (c *Client) Put(ctx context.Context, key string, value []byte, fence Fence, options ...WriteOption) (uint64, error) {
	return 0, errPending
}
func (c *Client) Delete(ctx context.Context, key string, fence Fence, options ...WriteOption) error {
	return errPending
}
func (c *Client) Revoke(ctx context.Context, key string, force bool) error { return errPending }
func (c *Client) Open(ctx context.Context, controller Controller) (*Session, error) {
	return nil, errPending
}
func (s *Session) TryAcquire(ctx context.Context, key string, options ...AcquireOption) (*Lease, error) {
	return nil, errPending
}
func (s *Session) Acquire(ctx context.Context, key string, options ...AcquireOption) (*Lease, error) {
	return nil, errPending
}
func (s *Session) Write(ctx context.Context, batch ...Mutation) ([]uint64, error) {
	return nil, errPending
}
func (s *Session) Leases() []*Lease                    { return nil }
func (s *Session) Site() string                        { return "" }
func (s *Session) Drain(ctx context.Context) error     { return errPending }
func (s *Session) Close(ctx context.Context) error     { return errPending }
func (l *Lease) Key() string                           { return "" }
func (l *Lease) Fence() Fence                          { return 0 }
func (l *Lease) Bundle() string                        { return "" }
func (l *Lease) Pushed() bool                          { return false }
func (l *Lease) Value() (value []byte, version uint64) { return nil, 0 }
func (l *Lease) Context() context.Context              { return nil }
func (l *Lease) Err() error                            { return errPending }
func (l *Lease) Deadline() time.Time                   { return time.Time{} }
func (l *Lease) Put(ctx context.Context, value []byte, options ...WriteOption) (uint64, error) {
	return 0, errPending
}
func (l *Lease) PutAsync(value []byte, done func(version uint64, err error), options ...WriteOption) {
}
func (l *Lease) Delete(ctx context.Context, options ...WriteOption) error { return errPending }
func (l *Lease) Release(ctx context.Context) error                        { return errPending }
func (l *Lease) Handoff(ctx context.Context, to string) error             { return errPending }
