package console_test

import (
	"context"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

// patience ends a wait that will never succeed. It is no measure of speed.
const patience = 90 * time.Second

// A tab is one page in headless Chromium.
type tab struct {
	*testing.T
	ctx context.Context
}

// needChromium skips a test on a machine without it. In CI it fails instead, so that nothing goes untested there.
func needChromium(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	if os.Getenv("CI") != "" {
		t.Fatal("CI must run the console's tests, and they need chromium on PATH")
	}
	t.Skip("this test needs chromium on PATH")
	return ""
}

// startBrowser leaves the sandbox on, unless it runs as root.
func startBrowser(t *testing.T) context.Context {
	options := append(chromedp.DefaultExecAllocatorOptions[:],
		chromedp.ExecPath(needChromium(t)), chromedp.StartTimeout(patience), chromedp.WindowSize(1400, 1000), chromedp.DisableGPU,
		chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
		chromedp.IgnoreCertErrors) // a secured cluster is its own authority
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stop)
	ctx, stop = chromedp.NewContext(ctx)
	t.Cleanup(stop)
	check(t, chromedp.Do(ctx))
	return ctx
}

// open fails the test if the page ever throws, logs, or tries what its policy forbids.
func open(t *testing.T, browser context.Context, url string) tab {
	ctx, closeTab := chromedp.NewContext(browser)
	messages, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range messages {
			if err != nil {
				return
			} else if m.Source != "network" && m.Type != chromedp.ConsoleDebug {
				t.Errorf("the browser says: %s", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); <-done })
	check(t, chromedp.Do(ctx, chromedp.Navigate(url)))
	return tab{t, ctx}
}

func (b tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	check(b.T, chromedp.Do(ctx, steps...))
}

// await returns once a JavaScript expression is true. An error counts as false, since the page may be reloading.
func (b tab) await(expression string) {
	b.Helper()
	b.repeatUntil(expression, func() {})
}

// repeatUntil is for what the page shows only for a while, or the cluster may miss once.
func (b tab) repeatUntil(expression string, action func()) {
	b.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	for tick := time.Tick(20 * time.Millisecond); ; <-tick {
		if so, err := chromedp.Run(ctx, chromedp.Evaluate[bool]("Boolean("+expression+")")); so {
			return
		} else if ctx.Err() != nil {
			text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText.slice(0, 4000)"))
			b.Fatalf("never true: %s (%v). The page says:\n%s", expression, err, text)
		}
		action()
	}
}

// find is an expression for the first element that matches selector and shows all the texts.
func find(selector string, texts ...string) string {
	conditions := []string{"e.checkVisibility()"}
	for _, text := range texts {
		conditions = append(conditions, "e.innerText.includes("+strconv.Quote(text)+")")
	}
	return "[...document.querySelectorAll(" + strconv.Quote(selector) + ")].find(e => " + strings.Join(conditions, " && ") + ")"
}

func (b tab) shows(selector string, texts ...string) {
	b.Helper()
	b.await(find(selector, texts...))
}

func (b tab) click(selector, text string) {
	b.Helper()
	b.await("!" + find(selector, text) + ".click()") // it throws until the element is there
}

func (b tab) goTo(fragment string) {
	b.Helper()
	b.await("location.hash = " + strconv.Quote(fragment))
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
