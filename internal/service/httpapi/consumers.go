package httpapi

import (
	"cmp"
	"net/http"

	"github.com/larkcast/larkcast"
)

func (a api) consumers(w http.ResponseWriter, _ *http.Request) error {
	return a.large.replyInParts(w, consumersAnswer, func(text *answer) error {
		text.punctuate(`{"consumers":[`)
		all := a.node.Consumers()
		for i := range all {
			if i > 0 {
				text.punctuate(",")
			}
			if err := text.encode(all[i]); err != nil {
				return err
			}
			all[i].Cursor = "" // so that it is not in memory twice
		}
		text.punctuate("]}")
		return nil
	})
}

func (a api) createConsumer(w http.ResponseWriter, r *http.Request) error {
	after, err := readCursor(r)
	if err != nil {
		return err
	} else if after != "" && r.Form.Get("after") != "" {
		return invalid("give after or a body, not both")
	}
	name := r.PathValue("name")
	return a.large.replyInParts(w, consumerAnswer, func(text *answer) error {
		_, missing := a.node.Consumer(name)
		consumer, err := a.node.CreateConsumer(name, cmp.Or(after, larkcast.Cursor(r.Form.Get("after"))))
		if err != nil {
			return err
		}
		if missing != nil {
			return text.encodeAnyway(consumer)
		}
		return text.encode(consumer)
	})
}

func (a api) deleteConsumer(w http.ResponseWriter, r *http.Request) error {
	return noContent(w, a.node.DeleteConsumer(r.PathValue("name")))
}

func (a api) ack(w http.ResponseWriter, r *http.Request) error {
	through, err := readCursor(r)
	if err != nil {
		return err
	}
	return noContent(w, a.node.Ack(r.PathValue("name"), through))
}

// readCursor reads a request's body as a place, and returns that as one cursor.
func readCursor(r *http.Request) (larkcast.Cursor, error) {
	place, err := readPlace(r)
	if err != nil {
		return "", err
	}
	return place.cursor()
}
