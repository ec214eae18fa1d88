package client

import (
	"bytes"
	"io"
	"mime/multipart"
	"net/http"

	"github.com/larkcast/larkcast"
	"github.com/larkcast/larkcast/internal/service/httpapi"
)

// form is the body of a publish with spans.
type form struct {
	io.Reader
	kind string
	size int
}

// bodyOf returns what a publish sends, without a copy of the block.
func bodyOf(d larkcast.Draft) io.Reader {
	if len(d.Known) == 0 {
		return bytes.NewReader(d.Body)
	}
	var around bytes.Buffer // writes to it do not fail
	parts := multipart.NewWriter(&around)
	spans, _ := parts.CreateFormField("spans")
	_, _ = spans.Write(httpapi.FormatSpans(d.Known))
	_, _ = parts.CreateFormField("block")
	before := int64(around.Len())
	_ = parts.Close()
	return form{io.MultiReader(io.LimitReader(&around, before), bytes.NewReader(d.Body), &around), parts.FormDataContentType(), around.Len() + len(d.Body)}
}

// describe gives a request the headers that its body needs.
func describe(request *http.Request, body io.Reader) {
	if f, ok := body.(form); ok {
		request.Header.Set("Content-Type", f.kind)
		request.ContentLength = int64(f.size)
	}
}
