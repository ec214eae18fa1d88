package main

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/larkcast/larkcast/cometbft/internal/testnet"
	"github.com/larkcast/larkcast/internal/lab/nodetest"
)

func TestMain(m *testing.M) {
	testnet.RunIfChild()
	os.Exit(m.Run())
}

func TestTheCommandRunsAChain(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	var out strings.Builder
	if err := (options{Validators: 2, Port: uint16(nodetest.Port(t)), Heights: 3}).run(ctx, &out); err != nil || !strings.Contains(out.String(), "height 3:") {
		t.Errorf("it printed %q, and returned %v", out.String(), err)
	}
}
