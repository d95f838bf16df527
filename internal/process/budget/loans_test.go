package budget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyIdleMemoryIsLent(t *testing.T) {
	require.EqualValues(t, 200*mib, lendable(1000*mib, 50*mib))
	require.Zero(t, lendable(280*mib, 100*mib))
}

func TestBorrowersShareTheLoans(t *testing.T) {
	var loans Loans
	first, second := Borrower{Loans: &loans}, Borrower{Loans: &loans}
	require.Zero(t, first.Use(0, false))
	most := first.Use(0, true)
	require.Positive(t, most)
	first.Use(most, true)
	require.InDelta(t, most/3, second.Use(0, true), 2)
	first.Use(0, false)
	require.Equal(t, most, second.Use(0, true))
	second.Use(0, false)
	require.Zero(t, loans.borrowers)
}
