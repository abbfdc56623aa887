package console_test

import (
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/verify/local"
)

func TestASecuredConsoleShowsWhatTheTokenMaySee(t *testing.T) {
	s := startScene(t, local.Options{Nodes: 1, Secure: true})
	s.commit(t, "Ours", map[string]string{"team/chunked": strings.Repeat("for the team\n", 10_000)})
	s.commit(t, "Theirs", map[string]string{"secret/plan": "classified"})
	narrow, err := s.client.CreateToken(t.Context(), &api.Grant{Identity: "ada", Read: []string{"team"}}, time.Hour)
	check(t, err)

	b := open(t, s.browser, s.url) // which is sent on to https
	signIn := func(token string) {
		t.Helper()
		b.shows("#sign-in", "asks for a token")
		b.do(chromedp.SetValue("#token", token))
		b.click("#sign-in button", "Open")
	}
	signIn("guess")
	b.await(`document.querySelector('#refusal').innerText`)

	signIn(narrow)
	b.shows("#nodes .forbidden")
	b.shows("#plots .forbidden")
	b.shows("#recent .forbidden")
	b.goTo("#commits?path=team")
	b.click("#page a", "Ours")
	b.shows(".line.added", "for the team")
	b.goTo("#files?path=team/chunked")
	b.shows("#page .traits", "127 KiB")
	b.goTo("#files?path=secret/plan")
	b.shows("#page .forbidden")
	b.await(`!/Theirs|classified/.test(document.body.textContent)`)
	b.await(`location.protocol === 'https:' && sessionStorage.length === 1 && !localStorage.length && !document.cookie`)

	b.click("button", "Forget token")
	signIn(s.Token())
	b.shows(".line", "classified")
	b.shows("#health", "1 node")
}
