package httpapi

import (
	"net/http"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/proto/duration"
)

func (a api) bans(w http.ResponseWriter, _ *http.Request) error {
	return a.large.reply(w, bansAnswer, func() (any, error) {
		bans, err := a.node.Bans()
		return map[string][]larkcast.Ban{"bans": bans}, err
	})
}

func (a api) ban(w http.ResponseWriter, r *http.Request) error {
	var key larkcast.Key
	if err := key.UnmarshalText([]byte(r.PathValue("key"))); err != nil {
		return invalid("key: %v", err)
	}
	d, err := duration.Parse(r.Form.Get("for"))
	if err != nil {
		return invalid("for: give a time such as 10m, or 0 to lift the ban")
	}
	return noContent(w, a.node.Ban(key, d))
}
