package network

import (
	"strings"
	"testing"
)

func TestNamesThatLookAlikeAreSpeltApart(t *testing.T) {
	if got := Spell("larkspur"); got != `"larkspur"` {
		t.Error(got)
	}
	for name, want := range map[string]string{"r\u00e9seau": `r\u00e9seau`, "re\u0301seau": `re\u0301seau`, "l\u0430rk": `l\u0430rk`} {
		if got := Spell(name); !strings.Contains(got, want) {
			t.Error(got)
		}
	}
}
