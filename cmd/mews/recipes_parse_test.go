package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/text"
	"mvdan.cc/sh/v3/syntax"
)

// A recipe is a fenced block of a document, or the shell commands of a comment <!-- test: ... -->.
type recipe struct {
	line     int
	language string
	text     string
	// From a comment just before the block: <!-- not run: REASON --> or <!-- save as: FILE -->.
	notRun, saveAs string
}

var marker = regexp.MustCompile(`(?s)^<!--\s*(test|not run|save as):\s*(\S.*?)\s*-->\s*$`)

func parseRecipes(source []byte) (recipes []recipe) {
	markerOf := func(n ast.Node) (key, value string) {
		if html, ok := n.(*ast.HTMLBlock); ok {
			comment := string(html.Lines().Value(source))
			if html.HasClosure() {
				comment += string(html.ClosureLine.Value(source))
			}
			if m := marker.FindStringSubmatch(strings.TrimSpace(comment)); m != nil {
				return m[1], m[2]
			}
		}
		return "", ""
	}
	_ = ast.Walk(goldmark.DefaultParser().Parse(text.NewReader(source)), func(n ast.Node, entering bool) (ast.WalkStatus, error) {
		if !entering || n.Type() != ast.TypeBlock || n.Lines().Len() == 0 {
			return ast.WalkContinue, nil
		}
		line := 1 + strings.Count(string(source[:n.Lines().At(0).Start]), "\n")
		if key, value := markerOf(n); key == "test" {
			recipes = append(recipes, recipe{line: line, language: "sh", text: value})
		} else if block, ok := n.(*ast.FencedCodeBlock); ok {
			key, value := markerOf(n.PreviousSibling())
			marked := map[string]string{key: value}
			recipes = append(recipes, recipe{line, string(block.Language(source)), string(n.Lines().Value(source)), marked["not run"], marked["save as"]})
		}
		return ast.WalkContinue, nil
	})
	return recipes
}

// check finds what is wrong with a recipe without running it.
func (r recipe) check() error {
	switch r.language {
	case "sh":
		return checkShell(r.text)
	case "console":
		var errs []error
		for _, e := range exchanges(r.text) {
			errs = append(errs, checkShell(e.command))
		}
		return errors.Join(errs...)
	case "", "text": // output or a diagram, unless it has commands
		var errs []error
		for _, line := range regexp.MustCompile(`(?m)^mews .*`).FindAllString(r.text, -1) {
			errs = append(errs, checkShell(line))
		}
		return errors.Join(errs...)
	case "go":
		return nil
	case "json":
		if r.saveAs == "" && r.notRun == "" {
			return errors.New("nothing runs this block; put <!-- save as: FILE --> before it, and use that file after it")
		}
		return json.NewDecoder(strings.NewReader(r.text)).Decode(new(any))
	}
	if r.notRun == "" {
		return fmt.Errorf("the test cannot run %s; teach it, or put <!-- not run: REASON --> before the block", r.language)
	}
	return nil
}

// checkShell holds each call of mews in a script to the real tree of commands.
func checkShell(script string) error {
	file, err := syntax.NewParser().Parse(strings.NewReader(script), "")
	if err != nil {
		return err
	}
	var errs []error
	for node := range syntax.Preorder(file) {
		call, ok := node.(*syntax.CallExpr)
		if !ok {
			continue
		}
		var words []string
		for _, word := range call.Args {
			words = append(words, script[word.Pos().Offset():word.End().Offset()])
		}
		if len(words) > 3 && words[0] == "sudo" && words[1] == "-u" {
			words = words[3:]
		} else if len(words) > 1 && words[0] == "sudo" {
			words = words[1:]
		}
		if len(words) > 0 && words[0] == "mews" {
			errs = append(errs, checkCommandLine(words[1:]))
		}
	}
	return errors.Join(errs...)
}

// checkCommandLine looks at the names of flags and not at their values, which may be variables.
func checkCommandLine(args []string) error {
	cmd, rest, err := rootCommand(new(app)).Find(args)
	if err == nil {
		cmd.InitDefaultHelpFlag() // which also brings in the flags of its parents
		err = cmd.Flags().ParseAll(rest, func(*pflag.Flag, string) error { return nil })
	}
	if err == nil {
		err = cmd.ValidateArgs(cmd.Flags().Args())
	}
	if err != nil {
		return fmt.Errorf("mews %s: %w", strings.Join(args, " "), err)
	}
	return nil
}

// An exchange is a command of a console block, with the output that is shown for it.
type exchange struct{ command, output string }

func exchanges(console string) (all []exchange) {
	for line := range strings.Lines(console) {
		if command, ok := strings.CutPrefix(line, "$ "); ok {
			all = append(all, exchange{command: strings.TrimSpace(command)})
		} else if len(all) > 0 {
			all[len(all)-1].output += line
		}
	}
	return all
}

// matches reports whether a command printed each line that is shown for it, in order. Spacing may differ,
// "..." stands for anything, and a word with a digit in it, such as an ID or a time, for any word.
func (e exchange) matches(printed string) bool {
	lines := strings.Split(printed, "\n")
	for shown := range strings.Lines(e.output) {
		words := strings.Fields(shown)
		for i, word := range words {
			if words[i] = strings.ReplaceAll(regexp.QuoteMeta(word), `\.\.\.`, ".*"); strings.ContainsAny(word, "0123456789") {
				words[i] = `\S+`
			}
		}
		at := slices.IndexFunc(lines, regexp.MustCompile(`^\s*`+strings.Join(words, `\s+`)+`\s*$`).MatchString)
		if at < 0 {
			return false
		}
		lines = lines[at+1:]
	}
	return true
}

func TestMistakesInRecipesAreFound(t *testing.T) {
	const notRun = "<!-- not run: a reason -->\n"
	for want, document := range map[string]string{
		"unknown command":     notRun + "```sh\nmews bgein\n```",
		"unknown flag":        notRun + "```sh\necho $(sudo -u mews mews init --adr a1)\n```",
		`"craete"`:            "- in a list\n  ```console\n  $ mews token craete\n  ```",
		"unknown shorthand":   "```\nmews chaos -Z\n```",
		"nothing runs":        "```json\n{}\n```",
		"the test cannot run": "<!-- not run: -->\n```ruby\nputs 1\n```",
	} {
		if recipes := parseRecipes([]byte(document)); len(recipes) != 1 {
			t.Errorf("found %d recipes in %q", len(recipes), document)
		} else if err := recipes[0].check(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", document, err, want)
		}
	}
	if e := (exchange{output: "aborted 0006...e713 (conflict)\n"}); !e.matches("aborted  01 (conflict)\nmore") || e.matches("aborted 01 (fenced)") {
		t.Error("the output of a console block is not compared")
	}
}
