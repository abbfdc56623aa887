# The JSON routes. Every call is a POST whose body is the request.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: mews.v1.Mews.Begin, post: /v1/begin, body: "*"}
    - {selector: mews.v1.Mews.Read, post: /v1/read, body: "*"}
    - {selector: mews.v1.Mews.List, post: /v1/list, body: "*"}
    - {selector: mews.v1.Mews.Search, post: /v1/search, body: "*"}
    - {selector: mews.v1.Mews.PutChunk, post: /v1/put-chunk, body: "*"}
    - {selector: mews.v1.Mews.KeepChunks, post: /v1/keep-chunks, body: "*"}
    - {selector: mews.v1.Mews.GetChunk, post: /v1/get-chunk, body: "*"}
    - {selector: mews.v1.Mews.Check, post: /v1/check, body: "*"}
    - {selector: mews.v1.Mews.Commit, post: /v1/commit, body: "*"}
    - {selector: mews.v1.Mews.Outcome, post: /v1/outcome, body: "*"}
    - {selector: mews.v1.Mews.PeekOutcome, post: /v1/peek-outcome, body: "*"}
    - {selector: mews.v1.Mews.Watch, post: /v1/watch, body: "*"}
    - {selector: mews.v1.Mews.Log, post: /v1/log, body: "*"}
    - {selector: mews.v1.Mews.Hot, post: /v1/hot, body: "*"}
    - {selector: mews.v1.Admin.Init, post: /v1/init, body: "*"}
    - {selector: mews.v1.Admin.Status, post: /v1/status, body: "*"}
    - {selector: mews.v1.Admin.Pulse, post: /v1/pulse, body: "*"}
    - {selector: mews.v1.Admin.Cut, post: /v1/cut, body: "*"}
    - {selector: mews.v1.Admin.DeclareLost, post: /v1/declare-lost, body: "*"}
    - {selector: mews.v1.Admin.ConfirmDisk, post: /v1/confirm-disk, body: "*"}
    - {selector: mews.v1.Admin.Drain, post: /v1/drain, body: "*"}
    - {selector: mews.v1.Admin.Remove, post: /v1/remove, body: "*"}
    - {selector: mews.v1.Admin.Release, post: /v1/release, body: "*"}
    - {selector: mews.v1.Admin.CreateToken, post: /v1/create-token, body: "*"}
    - {selector: mews.v1.Admin.RevokeToken, post: /v1/revoke-token, body: "*"}
