package httpapi

import (
	"net/http"

	"github.com/larkcast/larkcast"
)

func (a api) consumers(w http.ResponseWriter, _ *http.Request) error {
	return reply(w, http.StatusOK, map[string][]larkcast.Consumer{"consumers": a.node.Consumers()})
}

func (a api) createConsumer(w http.ResponseWriter, r *http.Request) error {
	consumer, err := a.node.CreateConsumer(r.PathValue("name"), larkcast.Cursor(r.Form.Get("after")))
	if err != nil {
		return err
	}
	return reply(w, http.StatusOK, consumer)
}

func (a api) deleteConsumer(w http.ResponseWriter, r *http.Request) error {
	if err := a.node.DeleteConsumer(r.PathValue("name")); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}

func (a api) ack(w http.ResponseWriter, r *http.Request) error {
	var place Place
	if err := readJSON(r, &place); err != nil {
		return err
	}
	if err := a.node.Ack(r.PathValue("name"), place.Cursor); err != nil {
		return err
	}
	w.WriteHeader(http.StatusNoContent)
	return nil
}
