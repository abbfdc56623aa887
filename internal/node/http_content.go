package node

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/service/admission"
	"github.com/kestrel-works/mews/workspace"
)

// maxWholeBytes bounds the content that is put together for one JSON reply.
const maxWholeBytes = 16 << 20

// wholeFiles is the API as HTTP callers get it. A script that reads only content.data would take a
// file in chunks for an empty one, or for its tail, and write that back. So the chunks are fetched
// for it, by ordinary calls with its own token, which meet the same checks as anyone's.
type wholeFiles struct{ api.MewsClient }

func (c wholeFiles) Read(ctx context.Context, r *api.ReadRequest, opts ...grpc.CallOption) (*api.ReadResponse, error) {
	response, err := c.MewsClient.Read(ctx, r, opts...)
	if err != nil || r.Chunks || r.StatOnly || r.KindOnly {
		return response, err
	}
	response.Content, err = c.whole(ctx, r.Path, response.Entry, response.Content)
	return response, err
}

func (c wholeFiles) List(ctx context.Context, r *api.ListRequest, opts ...grpc.CallOption) (*api.ListResponse, error) {
	response, err := c.MewsClient.List(ctx, r, opts...)
	if err != nil {
		return nil, err
	}
	response.Items = slices.DeleteFunc(response.Items, func(item *api.ListResponse_Item) bool { // as the Go client does
		return item.Entry.GetKind() == api.Kind_FILE && workspace.Path(item.Path).IsHistory()
	})
	if r.Chunks || r.Detail != api.ListRequest_CONTENT {
		return response, nil
	}
	var total uint64
	for i, item := range response.Items {
		if total += item.Content.Len(); total > maxWholeBytes && i > 0 {
			shorter := proto.CloneOf(r) // only the server can say where the next page starts
			shorter.Limit = uint32(i)
			return c.List(ctx, shorter, opts...)
		}
	}
	for _, item := range response.Items {
		if item.Content, err = c.whole(ctx, item.Path, item.Entry, item.Content); err != nil {
			return nil, err
		}
	}
	return response, nil
}

// whole returns content with all of it in data.
func (c wholeFiles) whole(ctx context.Context, path string, e *api.Entry, content *api.Content) (*api.Content, error) {
	switch {
	case e.GetKind() != api.Kind_FILE:
		return content, nil
	case content.Len() > maxWholeBytes:
		return nil, refusal(workspace.TooLarge, path, `it has %d bytes, and a JSON reply holds %d; stream it from /v1/cat, or set "chunks": true and fetch those`,
			content.Len(), maxWholeBytes)
	}
	if err := admission.HoldOf(ctx).Take(jsonCopies * int(content.Len())); err != nil {
		return nil, api.ToStatus(err)
	}
	data := bytes.NewBuffer(make([]byte, 0, content.Len()))
	err := c.download(ctx, content, data)
	return &api.Content{Data: data.Bytes()}, err
}

// download writes content to w. A replica checks each chunk against its hash as it unpacks it.
func (c wholeFiles) download(ctx context.Context, content *api.Content, w io.Writer) error {
	for _, chunk := range content.GetChunks() {
		got, err := c.GetChunk(ctx, &api.GetChunkRequest{Hash: chunk.Hash, Seal: chunk.Seal})
		if err != nil {
			return err
		}
		if _, err := w.Write(got.Data); err != nil {
			return err
		}
	}
	_, err := w.Write(content.GetData())
	return err
}

// cat answers a ReadRequest with the file's bytes.
func (c wholeFiles) cat(mux *runtime.ServeMux) runtime.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request, _ map[string]string) {
		in, out := runtime.MarshalerForRequest(mux, r)
		body := &fileBody{w: w}
		ctx, err := runtime.AnnotateContext(r.Context(), mux, r, api.Mews_Read_FullMethodName)
		if err == nil {
			err = c.stream(ctx, in.NewDecoder(r.Body), body)
		}
		if err != nil && body.started {
			panic(http.ErrAbortHandler) // short of its Content-Length, the reply cannot be taken for the file
		} else if err != nil {
			runtime.HTTPError(r.Context(), mux, out, w, r, err)
		}
	}
}

func (c wholeFiles) stream(ctx context.Context, request runtime.Decoder, body *fileBody) error {
	r := new(api.ReadRequest)
	if err := request.Decode(r); err != nil {
		return refusal(workspace.Invalid, "", `give {"snapshot": ..., "path": ...} (%v)`, err)
	} else if r.StatOnly || r.KindOnly || r.Chunks {
		return refusal(workspace.Invalid, r.Path, "cat takes only a snapshot and a path; use /v1/read")
	}
	file, err := c.MewsClient.Read(ctx, r)
	if err != nil {
		return err
	}
	switch file.Entry.GetKind() {
	case api.Kind_NONE:
		return refusal(workspace.NotExist, r.Path, "there is no such file in the snapshot")
	case api.Kind_DIR:
		return refusal(workspace.IsDir, r.Path, "it is a directory; use /v1/list")
	case api.Kind_SYMLINK:
		return refusal(workspace.Invalid, r.Path, "it is a symbolic link; /v1/read gives its target")
	}
	body.size = file.Content.Len()
	return c.download(ctx, file.Content, body)
}

// A fileBody sends its headers with its first bytes, so that a failure before then is an ordinary error reply.
type fileBody struct {
	w       http.ResponseWriter
	size    uint64
	started bool
}

func (b *fileBody) Write(p []byte) (int, error) {
	if !b.started {
		b.started = true
		b.w.Header().Set("Content-Length", strconv.FormatUint(b.size, 10))
		b.w.Header().Set("Content-Type", "application/octet-stream")
		b.w.Header().Set("X-Content-Type-Options", "nosniff") // an agent's file must not run as a page of the console
	}
	return b.w.Write(p)
}

func refusal(kind workspace.ErrorKind, path, format string, args ...any) error {
	return api.ToStatus(workspace.Errorf(kind, format, args...).At(workspace.Path(api.Unescape(path))))
}

// explicitJSON gives an empty file "data": "". Protobuf leaves an empty field
// out, and jq's @base64d makes three bytes of rubbish from the null that it then finds.
type explicitJSON struct{ runtime.Marshaler }

// emptyContent cannot match inside a string, where quotes are escaped.
var emptyContent = regexp.MustCompile(`"content":\s*\{\s*\}`)

func (m explicitJSON) Marshal(v any) ([]byte, error) {
	text, err := m.Marshaler.Marshal(v)
	return emptyContent.ReplaceAllLiteral(text, []byte(`"content":{"data":""}`)), err
}

// NewDecoder decodes straight from the received body. The gateway's own decoder would make three copies of it.
func (m explicitJSON) NewDecoder(body io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(request any) error {
		return body.(*jsonBody).decode(func(text []byte) error { return protojson.Unmarshal(text, request.(proto.Message)) })
	})
}
