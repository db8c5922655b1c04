package tutorial

import (
	"fmt"
	"strings"
	"testing"

	"harborline.example/harborline/internal/tools/localnet/localnettest"
)

func TestTheEVMTutorialWorksAsWritten(t *testing.T) {
	t.Parallel()
	page, r, port := readPage(t, "build/evm-tutorial.md", "forge", "cast", "npm", "git"), newReader(t), localnettest.Ports(t)
	r.run(publishRepository)
	r.follow(strings.NewReplacer(":8545", fmt.Sprint(":", port), ":8546", fmt.Sprint(":", port+1)).Replace(page), "")
}

func TestTheTutorialOfMoneyFromAnEVMNodeWorksAsWritten(t *testing.T) {
	t.Parallel()
	page, r := readPage(t, "start/money-tutorial.md", "anvil", "cast", "git"), newReader(t)
	r.run(publishRepository)
	r.follow(strings.ReplaceAll(page, "8545", fmt.Sprint(localnettest.Ports(t))), "")
}
