// Package footprint measures the memory of one node among many that share a process.
package footprint

import (
	"reflect"
	"strings"
)

// Of estimates the bytes that a node's protocol state and store index keep alive. It leaves
// out the lab's own objects and large byte slices, which are block data that simulated nodes share.
// Functions are opaque, so it does not follow the hooks into the simulator. Nor does it follow the
// pointers in outside.
func Of(root any, outside ...any) int {
	w := walker{map[uintptr]bool{}}
	for _, pointer := range outside {
		w.first(reflect.ValueOf(pointer))
	}
	return w.walk(reflect.ValueOf(root))
}

type walker struct{ seen map[uintptr]bool }

// first reports whether the memory that v refers to has not been counted yet.
func (w walker) first(v reflect.Value) bool {
	if v.IsNil() || w.seen[v.Pointer()] {
		return false
	}
	w.seen[v.Pointer()] = true
	return true
}

// walk returns the bytes behind v, without v's own.
func (w walker) walk(v reflect.Value) (bytes int) {
	switch v.Kind() {
	case reflect.Interface:
		return w.walk(v.Elem())
	case reflect.Pointer:
		if !foreign(v.Type().Elem()) && w.first(v) {
			return int(v.Type().Elem().Size()) + w.walk(v.Elem())
		}
	case reflect.Struct:
		for i := 0; i < v.NumField() && !foreign(v.Type()); i++ {
			bytes += w.walk(v.Field(i))
		}
	case reflect.Map:
		if w.first(v) {
			for key, value := range v.Seq2() {
				bytes += int(key.Type().Size()+value.Type().Size()) + w.walk(key) + w.walk(value)
			}
		}
	case reflect.Slice:
		if v.Type().Elem().Kind() == reflect.Uint8 && v.Len() > 256 || !w.first(v) {
			return 0
		}
		bytes = v.Cap() * int(v.Type().Elem().Size())
		fallthrough
	case reflect.Array:
		for i := 0; i < v.Len() && v.Type().Elem().Kind() > reflect.Complex128; i++ {
			bytes += w.walk(v.Index(i))
		}
	}
	return bytes
}

func foreign(t reflect.Type) bool {
	return strings.Contains(t.PkgPath(), "/lab/") || strings.HasSuffix(t.PkgPath(), "/memfs") || t.PkgPath() == "log/slog"
}
