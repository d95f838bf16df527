package lease

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestUnreadNoticesAreKeptWhateverTheirSize(t *testing.T) {
	const count = 6000
	c, revokes := newCell(t), []*wire.Operation(nil)
	attachment := c.ok(acquire(1, "h/own")).Attachment
	for i := range count {
		key := fmt.Sprint("h/", strings.Repeat("k", 400), i)
		c.take(1, key)
		revokes = append(revokes, revoke(key, true))
	}
	c.all(revokes[:count/2]...)
	c.ok(release(2, &wire.Release{Key: "h/handed", Fence: c.take(2, "h/handed"), To: "b"}))
	c.all(revokes[count/2:]...)
	c.restart()

	var told []*wire.Grant
	position := uint64(0)
	for more := true; more; {
		answer, _ := c.streamed(1, attachment, position)
		require.Equal(t, wire.Code_OK, answer.Code)
		require.Less(t, answer.SizeVT(), 2*grantPageBytes)
		told, position, more = append(told, answer.Grants...), answer.Position, answer.More
	}
	require.Len(t, told, count+1)
	require.Equal(t, "h/handed", told[count/2].Key)

	read := standBy(1, 0)
	read.GetAttach().Read = position
	c.ok(read)
	c.restart()
	require.LessOrEqual(t, c.sizes.noticeBytes, readNoticeBytes)
	c.command(&wire.Command{Expire: c.expiry(1)})
	require.Zero(t, c.sizes.noticeBytes)
	c.restart()
}

func TestNoticesThatWereSavedWithTheirSessionComeFirst(t *testing.T) {
	c := newCell(t)
	attachment := c.ok(acquire(1, "h/old")).Attachment
	c.ok(revoke("h/old", true))
	old := c.sessions[1]
	old.Notices = old.notices
	c.memory.Delete(noticeKey(1, old.Barrier))
	c.restart()
	c.all(acquire(1, "h/new"), revoke("h/new", true))
	c.restart()
	answer, _ := c.streamed(1, attachment, 0)
	require.Len(t, answer.Grants, 2)
	require.Equal(t, "h/old", answer.Grants[0].Key)
	c.command(&wire.Command{Expire: c.expiry(1)})
	c.restart()
}
