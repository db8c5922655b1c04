package frozen_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// selectors lists each x.y in a folder's source, without its tests. If x is more than a name, it is left out.
func selectors(t *testing.T, dir string) (all []string) {
	paths, err := filepath.Glob(dir + "/*.go")
	require.NoError(t, err)
	for _, path := range slices.DeleteFunc(paths, func(path string) bool { return strings.HasSuffix(path, "_test.go") }) {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		require.NoError(t, err)
		for n := range ast.Preorder(file) {
			if s, ok := n.(*ast.SelectorExpr); ok {
				name := "." + s.Sel.Name
				if x, ok := s.X.(*ast.Ident); ok {
					name = x.Name + name
				}
				all = append(all, name)
			}
		}
	}
	require.NotEmpty(t, all)
	return all
}

func TestOldSlotsRunNoLiveRule(t *testing.T) {
	allowed := strings.Fields(`Config Input Batch Entry Output Write Provisional Copy IDChunk Stats Inheritance
		Store NewGuard State Overlay NewOverlay ErrDiverged ErrUnrepeatable ErrMigration Limit Limits LimitCount
		OpenLegs LegsPerCounterpart OverdueLegs RefusedLegs WaitingCalls CallsPerSender CallsPerKey LegsPerKey LegsPerGroup TrialFuel
		ProvisionalCalls BacklogBytes VerdictsPerReport HeavyCalls OutcomeBytes LargeCallBytes`)
	for _, selector := range selectors(t, ".") {
		if name, live := strings.CutPrefix(selector, "resolve."); live {
			require.Contains(t, allowed, name)
		}
	}
}

func TestTheLiveRulesAskForNoVersion(t *testing.T) {
	for _, selector := range selectors(t, "..") {
		require.NotRegexp(t, `\.(Legacy\w*|Since\d+)$`, selector)
	}
}
