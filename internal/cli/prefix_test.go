package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPrefixIsNeitherAPatternNorAList(t *testing.T) {
	require.NoError(t, checkPrefixes("", "nyc", "nyc/", "*/", "*/radios/", "subscribers.", "nyc/a,b"))
	for _, prefix := range []string{"nyc/*", "*", "ny*/", "*/radios/*", "nyc/,bos/", "nyc,bos", "/nyc/"} {
		require.Error(t, checkPrefixes("nyc/", prefix), prefix)
	}
}
