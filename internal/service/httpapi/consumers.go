package httpapi

import (
	"cmp"
	"net/http"

	"github.com/larkcast/larkcast"
)

func (a api) consumers(w http.ResponseWriter, _ *http.Request) error {
	return a.large.reply(w, consumersAnswer, func() (any, error) {
		return map[string][]larkcast.Consumer{"consumers": a.node.Consumers()}, nil
	})
}

func (a api) createConsumer(w http.ResponseWriter, r *http.Request) error {
	place, err := readPlace(r)
	if err != nil {
		return err
	}
	after, err := place.cursor()
	if err != nil {
		return err
	} else if after != "" && r.Form.Get("after") != "" {
		return invalid("give after or a body, not both")
	}
	consumer, err := a.node.CreateConsumer(r.PathValue("name"), cmp.Or(after, larkcast.Cursor(r.Form.Get("after"))))
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, consumer)
}

func (a api) deleteConsumer(w http.ResponseWriter, r *http.Request) error {
	return noContent(w, a.node.DeleteConsumer(r.PathValue("name")))
}

func (a api) ack(w http.ResponseWriter, r *http.Request) error {
	place, err := readPlace(r)
	if err != nil {
		return err
	}
	through, err := place.cursor()
	if err != nil {
		return err
	}
	return noContent(w, a.node.Ack(r.PathValue("name"), through))
}
