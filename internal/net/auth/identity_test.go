package auth

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

func TestRights(t *testing.T) {
	for _, c := range []struct {
		id      Identity
		allowed []string
	}{
		{From(t.Context()), nil},
		{Identity{Role: RoleNode, Name: "h1"}, nil},
		{Identity{Role: RoleAgent, Name: "h1", Prefixes: []string{""}}, []string{"report h1"}},
		{Identity{Role: RoleController, Name: "h1", Prefixes: []string{"nyc/"}}, []string{"nyc/a", "control", "search"}},
		{From(With(t.Context(), Anyone)), []string{"nyc/a", "nyc2/a", "nyc", "control", "search", "administer", "report h1", "report h2"}},
	} {
		var allowed []string
		for action, err := range map[string]error{
			"nyc/a": c.id.MayUseKey("nyc/a"), "nyc2/a": c.id.MayUseKey("nyc2/a"), "nyc": c.id.MayUseKey("nyc"),
			"control": c.id.MayControl(), "search": c.id.MaySearch(), "administer": c.id.MayAdminister(),
			"report h1": c.id.MayReport("h1"), "report h2": c.id.MayReport("h2"),
		} {
			if err == nil {
				allowed = append(allowed, action)
			} else {
				assert.Equal(t, codes.PermissionDenied, status.Code(err))
			}
		}
		assert.ElementsMatch(t, c.allowed, allowed, c.id.String())
	}
}

func TestPrefixInEveryHome(t *testing.T) {
	pool := Identity{Role: RoleController, Name: "pool", Prefixes: []string{"*/subscribers/"}}
	for _, key := range []string{"nyc/subscribers/7", "bos/subscribers/7", "nyc/subscribers/"} {
		assert.NoError(t, pool.MayUseKey(key))
	}
	for _, key := range []string{"", "nyc", "nyc/", "nyc/subscribers", "subscribers/7", "nyc/billing/subscribers/7"} {
		assert.Error(t, pool.MayUseKey(key), key)
	}
}
