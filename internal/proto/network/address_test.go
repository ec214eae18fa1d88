package network

import "testing"

func TestAnAddressThatCouldBeMisreadIsRefused(t *testing.T) {
	for address, want := range map[string]struct{ peer, listen bool }{
		"seed.example.org.:7400": {true, true},
		"node_1:07400":           {true, true},
		"3com.example:7400":      {true, true},
		"[fe80::1%eth0]:7400":    {false, true},
		":7400":                  {false, true},
		"192.0.2.1:0":            {false, true},
		"192.0.2.1:":             {},
		"192.0.2.1:65536":        {},
		"192.0.2.010:7400":       {},
		"192.0.2:7400":           {},
		"0xc0000201:7400":        {},
		"--sentries=seed:7400":   {},
		"seed\u00a0:7400":        {},
	} {
		if peer, listen := CheckAddress(address), CheckListen(address); (peer == nil) != want.peer || (listen == nil) != want.listen {
			t.Errorf("%q: %v; %v", address, peer, listen)
		}
	}
}
