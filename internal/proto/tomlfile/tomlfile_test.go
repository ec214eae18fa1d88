package tomlfile

import (
	"strings"
	"testing"
)

func TestAnUnknownKeyIsShownBesideTheKeysOfItsTable(t *testing.T) {
	type file struct {
		Name   string `toml:"name"`
		Hidden string `toml:"-"`
		Links  []struct {
			Up int `toml:"up"`
		} `toml:"link"`
	}
	for text, want := range map[string]string{
		"title = 'x'":          `unknown key "title": remove it, or use one of name, link`,
		"[[link]]\ndown = 1":   `unknown key "link.down": remove it, or use one of up`,
		"[[link]]\nname = 'x'": `name is not a key of [link]: move it to the top of the file, above the first table`,
	} {
		if err := Decode([]byte(text), new(file)); err == nil || err.Error() != want {
			t.Errorf("got %v, want %s", err, want)
		}
	}
}

func TestOneKeyInTwoCasesIsRefusedInAnyTable(t *testing.T) {
	for text, refused := range map[string]bool{
		"up = 1\nUP = 2":                     true,
		"[limits]\nup = 1\nUp = 2":           true,
		"[[link]]\nup = 1\nUp = 2":           true,
		"A.up = 1\na.down = 2":               true,
		"a = [[{b = {up = 1, Up = 2}}]]":     true,
		"link = [{up = 1, Up = 2}]":          true,
		"[[link]]\nup = 1\n[[Link]]\nup = 2": true,
		"[[link]]\nup = 1\n[[link]]\nUp = 2": false,
	} {
		if err := Check([]byte(text)); (err != nil) != refused {
			t.Errorf("%q: %v", text, err)
		}
		if err := Decode([]byte(text), new(map[string]any)); (err != nil && strings.Contains(err.Error(), "are one key")) != refused {
			t.Errorf("decoding %q: %v", text, err)
		}
	}
}
