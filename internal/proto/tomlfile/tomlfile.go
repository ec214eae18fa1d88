// Package tomlfile decodes TOML that people write by hand: a key that means nothing is a mistake.
package tomlfile

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/BurntSushi/toml"
)

// Decode fills the struct that into points to. Its errors name the line or the key, and the fix.
func Decode(text []byte, into any) error {
	meta, err := toml.Decode(string(text), into)
	// Check parses the text again, which is dear for a long list of keys. Two spellings of one name take a capital.
	if err != nil || !utf8.Valid(text) || slices.ContainsFunc(meta.Keys(), hasCapitals) {
		if err := Check(text); err != nil {
			return err
		}
	}
	if err != nil {
		return explain(err)
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		if key := unknown[0]; len(key) > 1 && slices.Contains(keysBeside(reflect.TypeOf(into), key[len(key)-1:]), key[len(key)-1]) {
			return fmt.Errorf("%s is not a key of [%s]: move it to the top of the file, above the first table", key[len(key)-1], key[0])
		}
		return fmt.Errorf("unknown key %q: remove it, or use one of %s",
			unknown[0].String(), strings.Join(keysBeside(reflect.TypeOf(into), unknown[0]), ", "))
	}
	return nil
}

func hasCapitals(key toml.Key) bool {
	return slices.ContainsFunc(key, func(name string) bool { return name != strings.ToLower(name) })
}

// Check refuses text that is not TOML, or that gives one key twice in different cases. The decoder
// would take either of the two values, at random.
func Check(text []byte) error {
	if !utf8.Valid(text) {
		return errors.New("the file is not UTF-8: save it again with that encoding")
	}
	var document map[string]any
	if err := toml.Unmarshal(text, &document); err != nil {
		return explain(err)
	}
	return checkSpellings(document)
}

func explain(err error) error {
	return fmt.Errorf(`%s (TOML is written like name = "text", rate = 20 or list = ["a", "b"])`, strings.TrimPrefix(err.Error(), "toml: "))
}

// checkSpellings looks through every table in a decoded value.
func checkSpellings(value any) error {
	var inner []any
	switch value := value.(type) {
	case []any:
		inner = value
	case []map[string]any:
		for _, table := range value {
			inner = append(inner, table)
		}
	case map[string]any:
		spellings := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, seen := spellings[strings.ToLower(key)]; seen {
				return fmt.Errorf("%q and %q are one key: remove one", other, key)
			}
			spellings[strings.ToLower(key)] = key
			inner = append(inner, value[key])
		}
	}
	for _, item := range inner {
		if err := checkSpellings(item); err != nil {
			return err
		}
	}
	return nil
}

// keysBeside lists the keys of the innermost table of t that holds key.
func keysBeside(t reflect.Type, key toml.Key) []string {
	for t.Kind() == reflect.Pointer || t.Kind() == reflect.Slice {
		t = t.Elem()
	}
	if t.Kind() != reflect.Struct {
		return nil
	}
	var names []string
	for _, field := range reflect.VisibleFields(t) {
		name, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if len(key) > 1 && strings.EqualFold(name, key[0]) {
			if inner := keysBeside(field.Type, key[1:]); inner != nil {
				return inner
			}
		}
		names = append(names, name)
	}
	return slices.DeleteFunc(names, func(name string) bool { return name == "" || name == "-" })
}
