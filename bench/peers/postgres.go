package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/kestrel-works/mews/workspace"
)

// Names are apart from files, so that a listing does not conflict with an edit. Content is
// compressed and out of line, and pages are half empty, so that an edit stays on its page and
// leaves the index alone: locks on an index are by the page, and would make false conflicts.
const schema = `
	CREATE TABLE names (dir text, name text, PRIMARY KEY (dir, name));
	CREATE TABLE files (path text PRIMARY KEY, content bytea COMPRESSION lz4 NOT NULL)
		WITH (fillfactor = 50, toast_tuple_target = 128)`

// postgres has a connection to the primary for each worker.
type postgres struct {
	postgresCluster
	sessions []*session
}

func startPostgres(ctx context.Context, o options, dir string) (store, error) {
	p := &postgres{sessions: make([]*session, o.workers)}
	if err := p.launch(ctx, o, dir); err != nil {
		return nil, errors.Join(err, p.stop())
	}
	return p, nil
}

func (p *postgres) close() error {
	for _, s := range p.sessions {
		if s != nil {
			_ = s.conn.Close(context.Background()) // the server is about to go
		}
	}
	return p.stop()
}

func (p *postgres) describe(ctx context.Context) (setup string, err error) {
	err = p.ask(ctx, `SELECT format('PostgreSQL %s, %s, %s vacuums of content',
		current_setting('server_version'),
		(SELECT string_agg(DISTINCT cipher, ' and ') FROM pg_stat_ssl),
		(SELECT pg_stat_get_autovacuum_count(reltoastrelid) FROM pg_class WHERE relname = 'files'))`, &setup)
	log, logErr := os.ReadFile(p.log())
	timed, forced := bytes.Count(log, []byte("checkpoint starting: time")), bytes.Count(log, []byte("checkpoint starting: wal"))
	return fmt.Sprintf("%s, %d checkpoints", setup, timed+forced), errors.Join(err, logErr, p.checkStandbys(ctx))
}

func (p *postgres) load(ctx context.Context, paths []workspace.Path) error {
	conn, err := pgx.Connect(ctx, p.url())
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, schema); err != nil {
		return err
	}
	fill := func(table string, columns []string, row func(workspace.Path) []any) error {
		rows := pgx.CopyFromSlice(len(paths), func(i int) ([]any, error) { return row(paths[i]), nil })
		_, err := conn.CopyFrom(ctx, pgx.Identifier{table}, columns, rows)
		return err
	}
	if err := errors.Join(
		fill("names", []string{"dir", "name"}, func(p workspace.Path) []any { return []any{string(p.Parent()), p.Name()} }),
		fill("files", []string{"path", "content"}, func(p workspace.Path) []any { return []any{string(p), original(p)} }),
	); err != nil {
		return err
	}
	_, err = conn.Exec(ctx, "VACUUM (FREEZE, ANALYZE)")
	return err
}

// begin sends nothing. BEGIN travels with the first request, which is what takes the snapshot.
func (p *postgres) begin(ctx context.Context, worker int) (_ txn, err error) {
	if p.sessions[worker] == nil {
		if p.sessions[worker], err = connect(ctx, p.url()); err != nil {
			return nil, err
		}
	}
	s := p.sessions[worker]
	s.queue(s.begin)
	return s, nil
}

// A session is a connection, and the transaction that is open on it.
type session struct {
	conn                                  *pgconn.PgConn
	begin, get, names, update, end, abort *pgconn.StatementDescription
	batch                                 *pgconn.Batch
	content                               []byte
}

func connect(ctx context.Context, url string) (*session, error) {
	conn, err := pgconn.Connect(ctx, url)
	if err != nil {
		return nil, err
	}
	prepare := func(name, sql string) *pgconn.StatementDescription {
		statement, failure := conn.Prepare(ctx, name, sql, nil)
		err = errors.Join(err, failure)
		return statement
	}
	s := &session{
		conn: conn, batch: new(pgconn.Batch),
		begin:  prepare("begin", "BEGIN ISOLATION LEVEL SERIALIZABLE"),
		get:    prepare("get", "SELECT content FROM files WHERE path = $1"),
		names:  prepare("names", "SELECT name FROM names WHERE dir = $1 ORDER BY name"),
		update: prepare("update", "UPDATE files SET content = $2 WHERE path = $1"),
		end:    prepare("end", "COMMIT"),
		abort:  prepare("abort", "ROLLBACK"),
	}
	return s, err
}

func (s *session) read(p workspace.Path) ([]byte, error) {
	s.content = s.content[:0]
	s.queue(s.get, []byte(p))
	err := s.send(func(value []byte) { s.content = append(s.content, value...) })
	return s.content, err
}

func (s *session) list(dir workspace.Path) (names []string, err error) {
	s.queue(s.names, []byte(dir))
	err = s.send(func(value []byte) { names = append(names, string(value)) })
	return names, err
}

func (s *session) commit(writes []write) error {
	for _, w := range writes {
		s.queue(s.update, []byte(w.path), w.data)
	}
	s.queue(s.end)
	return s.send(nil)
}

var binaryFormat = []int16{pgx.BinaryFormatCode}

func (s *session) queue(statement *pgconn.StatementDescription, args ...[]byte) {
	s.batch.ExecStatement(statement, args, binaryFormat, binaryFormat)
}

// send makes one round trip of all that is queued, and shows each row's one value.
// It takes no context, since watching one would add to the cost of each request.
func (s *session) send(row func(value []byte)) error {
	const serializationFailure = "40001"
	replies := s.conn.ExecBatch(context.Background(), s.batch)
	s.batch = new(pgconn.Batch)
	for replies.NextResult() {
		rows := replies.ResultReader()
		for rows.NextRow() {
			row(rows.Values()[0])
		}
		_, _ = rows.Close() // replies.Close says the same
	}
	err := replies.Close()
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == serializationFailure {
		s.queue(s.abort)
		return cmp.Or(s.send(nil), errAborted)
	}
	return err
}
