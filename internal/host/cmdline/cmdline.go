// Package cmdline parses the flags and environment variables of the commands. It adds to kong the rules
// that keep a slip in a script from being read as another setting.
package cmdline

import (
	"errors"
	"fmt"
	"io"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/alecthomas/kong"

	"github.com/larkcast/larkcast/internal/proto/duration"
)

// Parse fills a grammar from args and the environment. Numbers are decimal, and no value is empty.
// Of a flag that is given twice the last value counts, which is said on warnings.
func Parse(grammar any, args []string, warnings io.Writer, options ...kong.Option) (*kong.Context, error) {
	parser := kong.Must(grammar, append(slices.Clone(options), kong.PostBuild(addRules))...)
	ctx, err := parser.Parse(args)
	if err != nil {
		return nil, err
	}
	given := map[*kong.Flag]int{}
	for _, step := range ctx.Path {
		flag := step.Flag
		if flag == nil || flag.IsCumulative() {
			continue
		}
		given[flag]++
		if given[flag] == 2 {
			fmt.Fprintf(warnings, "%s: --%s is given more than once, and only the last counts\n", parser.Model.Name, flag.Name)
		}
	}
	return ctx, nil
}

func addRules(parser *kong.Kong) error {
	return kong.Visit(parser.Model, func(node kong.Visitable, next kong.Next) error {
		value, isValue := node.(*kong.Value)
		if isValue && !value.IsBool() {
			value.Mapper = strict{value.Mapper}
		}
		return next(nil)
	})
}

// strict checks the text of a value before kong's own mapper reads it.
type strict struct{ kong.Mapper }

func (s strict) Decode(ctx *kong.DecodeContext, target reflect.Value) error {
	tokens := []kong.Token{ctx.Scan.Pop()}
	if ctx.Value.Flag == nil && ctx.Value.IsCumulative() { // it takes all the arguments that follow
		tokens = append(tokens, ctx.Scan.PopWhile(kong.Token.IsValue)...)
	}
	for _, token := range slices.Backward(tokens) {
		text, isText := token.Value.(string) // a config file's values already have their types
		if isText {
			if !token.IsValue() {
				return fmt.Errorf("it needs a value, and is followed by %s (a value that starts with - is given after =)", text)
			}
			var err error
			token.Value, err = checked(text, ctx.Value)
			if err != nil {
				return err
			}
		}
		ctx.Scan.PushToken(token)
	}
	if err := s.Mapper.Decode(ctx, target); err != nil {
		return err
	}
	// kong passes text through JSON, which alters the bytes that are not UTF-8.
	given, _ := tokens[0].Value.(string)
	if field := reflect.Indirect(target); field.Kind() == reflect.String && !utf8.ValidString(given) {
		if ctx.Value.Tag.Type == "path" {
			given = kong.ExpandPath(given)
		}
		field.SetString(given)
	}
	return nil
}

var (
	errEmpty = errors.New("a value is empty, as from a variable that is not set: give one, or leave the setting out")
	decimal  = regexp.MustCompile(`^[+-]?(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?$`)
)

// checked returns text in a form that kong cannot misread, or why it is no value for a setting.
func checked(text string, setting *kong.Value) (string, error) {
	parts := []string{text}
	if setting.Flag != nil && setting.IsSlice() && setting.Tag.Sep != -1 {
		parts = strings.Split(text, string(setting.Tag.Sep))
	}
	if slices.ContainsFunc(parts, func(part string) bool { return strings.TrimSpace(part) == "" }) {
		return "", errEmpty
	}

	kind := setting.Target.Type()
	if kind.Kind() == reflect.Pointer {
		kind = kind.Elem()
	}
	switch zero := reflect.Zero(kind); {
	case kind == reflect.TypeFor[time.Duration]():
		if strings.HasPrefix(text, "-") {
			return "", fmt.Errorf("%q is negative: give a time such as 0, 500ms or 30s", text)
		}
		length, err := duration.Parse(text)
		return length.String(), err
	case setting.Enum != "":
		for _, choice := range setting.EnumSlice() {
			if strings.EqualFold(choice, strings.TrimSpace(text)) {
				return choice, nil
			}
		}
	case zero.CanInt(): // kong would take 0100 for octal
		number, err := strconv.ParseInt(text, 10, kind.Bits())
		return strconv.FormatInt(number, 10), numberError(text, "a whole number", err)
	case zero.CanUint():
		number, err := strconv.ParseUint(text, 10, kind.Bits())
		return strconv.FormatUint(number, 10), numberError(text, "a whole number from 0 up", err)
	case zero.CanFloat() && !decimal.MatchString(text): // kong would take NaN, Inf and hex
		return "", fmt.Errorf("%q is not a number such as 20 or 2.5", text)
	}
	return text, nil
}

func numberError(text, want string, err error) error {
	switch {
	case errors.Is(err, strconv.ErrRange):
		return fmt.Errorf("%s is out of range", text)
	case err != nil:
		return fmt.Errorf("%q is not %s in decimal digits", text, want)
	}
	return nil
}
