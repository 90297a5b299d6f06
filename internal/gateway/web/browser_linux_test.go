package web_test

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/emulation"
	"github.com/chromedp/cdproto/input"
	"github.com/chromedp/chromedp"

	"github.com/lanternway/lanternway/lab/fleet/netns"
)

var screenshots = flag.String("screenshots", "", "keep pictures of the page in this `folder`")

// patience bounds a wait for something that is sure to happen.
const patience = 2 * time.Minute

// The widths at which the page is tried. The narrow one is a small phone's.
const desktop, phone = 1180, 360

// The tests run where there is no route out, so the page has only the node.
func TestMain(m *testing.M) {
	if err := netns.Enter(); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// A tab is a page in headless Chromium. An exception in it, or anything that
// its content security policy has to block, fails the test.
type tab struct {
	t   *testing.T
	ctx context.Context
}

func open(t *testing.T, url string) *tab { return openTolerating(t, url) }

// openTolerating lets the console have complaints with any of the given words.
func openTolerating(t *testing.T, url string, words ...string) *tab {
	if _, err := exec.LookPath("chromium"); err != nil && os.Getenv("CI") == "" {
		t.Skip(err)
	}
	// Chromium's own sandbox does not work for root, which we are in the namespace.
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath("chromium"), chromedp.NoSandbox,
		chromedp.DisableGPU, chromedp.WSURLReadTimeout(patience), chromedp.Flag("hide-scrollbars", true))
	ctx, stop := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, _ = chromedp.NewContext(ctx)
	console, done := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(done)
		for m, err := range console {
			if slices.ContainsFunc(words, func(w string) bool { return strings.Contains(fmt.Sprint(m), w) }) {
				continue
			}
			// The browser also logs each refusal by the API, and those are meant.
			if err == nil && (m.Source != "network" || !strings.Contains(m.URL, "/v1/")) && m.Source != "recommendation" {
				t.Errorf("the console says: %v", m)
			}
		}
	}()
	t.Cleanup(func() {
		stop()
		<-done
	})
	b := &tab{t, ctx}
	b.look(desktop, "light")
	b.do(chromedp.Navigate(url))
	return b
}

func (b *tab) do(steps ...chromedp.Action[chromedp.Void]) {
	b.t.Helper()
	run(b, chromedp.Steps(steps...))
}

func run[T any](b *tab, action chromedp.Action[T]) T {
	b.t.Helper()
	ctx, cancel := context.WithTimeout(b.ctx, patience)
	defer cancel()
	result, err := chromedp.Run(ctx, action)
	must(b.t, err)
	return result
}

func eval[T any](b *tab, format string, args ...any) T {
	b.t.Helper()
	return run(b, chromedp.Evaluate[T](fmt.Sprintf(format, args...)))
}

// shows waits until the user can read want in the element with that selector.
func (b *tab) shows(selector, want string) {
	b.t.Helper()
	for began := time.Now(); ; time.Sleep(20 * time.Millisecond) {
		text := eval[string](b, `(e => e?.checkVisibility() ? e.innerText : "")(document.querySelector(%q))`, selector)
		if strings.Contains(text, want) {
			return
		}
		if time.Since(began) > patience {
			b.t.Fatalf("%s shows %q, want %q", selector, text, want)
		}
	}
}

func (b *tab) count(selector string) int {
	b.t.Helper()
	return eval[int](b, `document.querySelectorAll(%q).length`, selector)
}

// enter replaces what is in a field, and presses Enter.
func (b *tab) enter(selector, text string) {
	b.t.Helper()
	eval[string](b, `document.querySelector(%q).value = ""`, selector)
	b.do(chromedp.SendKeys(chromedp.CSS(selector), text+"\r"))
}

// fill replaces what is in a field as a paste does.
func (b *tab) fill(selector, text string) {
	b.t.Helper()
	eval[bool](b, `(e => (e.focus(), e.select(), true))(document.querySelector(%q))`, selector)
	_, err := chromedp.Call(b.ctx, input.InsertText, input.InsertTextParams{Text: text})
	must(b.t, err)
}

func (b *tab) look(width int64, theme string) {
	b.t.Helper()
	_, err := chromedp.Call(b.ctx, emulation.SetEmulatedMedia, emulation.SetEmulatedMediaParams{Features: []*emulation.MediaFeature{
		{Name: "prefers-color-scheme", Value: theme}, {Name: "prefers-reduced-motion", Value: "reduce"},
	}})
	must(b.t, err)
	b.do(chromedp.EmulateViewport(width, 800))
}

// fits checks the page in each theme and at each width, and photographs it if asked to.
func (b *tab) fits(name string) {
	b.t.Helper()
	for _, width := range []int64{phone, desktop} {
		papers := map[string]bool{}
		for _, theme := range []string{"dark", "light"} {
			b.look(width, theme)
			if wide := eval[int64](b, `document.documentElement.scrollWidth`); wide > width {
				b.t.Errorf("%s is %d pixels wide on a screen of %d", name, wide, width)
			}
			papers[eval[string](b, `getComputedStyle(document.body).backgroundColor`)] = true
			b.photograph(fmt.Sprintf("%s-%d-%s", name, width, theme), chromedp.FullScreenshot(100))
		}
		if len(papers) != 2 {
			b.t.Errorf("both themes have the background %v", papers)
		}
	}
}

// portray photographs the top of the page, down to an element, finely enough to publish.
func (b *tab) portray(name, downTo string) {
	for _, theme := range []string{"dark", "light"} {
		b.look(desktop, theme)
		height := eval[int64](b, `document.activeElement.blur(), scrollTo(0, 0), Math.floor(document.querySelector(%q).getBoundingClientRect().bottom)`, downTo)
		b.do(chromedp.EmulateViewport(desktop, height+16, chromedp.EmulateScale(1.5)))
		b.photograph(name+"-"+theme, chromedp.CaptureScreenshot())
	}
}

func (b *tab) photograph(name string, camera chromedp.Action[[]byte]) {
	if *screenshots != "" {
		must(b.t, os.MkdirAll(*screenshots, 0o750))
		must(b.t, os.WriteFile(filepath.Join(*screenshots, name+".png"), run(b, camera), 0o644))
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
