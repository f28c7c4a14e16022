// Package docs_test checks the links and indexes of the repository's Markdown files.
package docs_test

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	repository = os.DirFS("../..")

	fencedCodePattern  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCodePattern  = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^):\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.*)`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN_ -]`)
	// pagePattern matches a path from the repository's root, as comments and error messages name it.
	pagePattern = regexp.MustCompile(`\b(?:docs|journal)/[\w/-]+\.md`)
)

func readFile(t *testing.T, files fs.FS, name string) string {
	t.Helper()
	contents, err := fs.ReadFile(files, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(contents)
}

func listFiles(t *testing.T, root string, extensions ...string) (names []string) {
	t.Helper()
	err := fs.WalkDir(repository, root, func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if slices.Contains([]string{".git", ".hopgate", "node_modules", "dist"}, entry.Name()) && entry.IsDir() {
			return fs.SkipDir
		}
		if slices.Contains(extensions, path.Ext(name)) {
			names = append(names, name)
		}
		return nil
	})
	if err != nil || len(names) == 0 {
		t.Fatalf("%s has no files with the extensions %v: %v", root, extensions, err)
	}
	return names
}

func listLinks(t *testing.T, files fs.FS, page string) (links []string) {
	prose := inlineCodePattern.ReplaceAllString(fencedCodePattern.ReplaceAllString(readFile(t, files, page), ""), "")
	for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
		links = append(links, match[1])
	}
	return links
}

func hasAnchor(contents, anchor string) bool {
	return slices.ContainsFunc(headingPattern.FindAllStringSubmatch(fencedCodePattern.ReplaceAllString(contents, ""), -1), func(match []string) bool {
		return strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

func findBrokenLinks(t *testing.T, files fs.FS, page string) (brokenLinks []string) {
	for _, link := range listLinks(t, files, page) {
		name, anchor, _ := strings.Cut(link, "#")
		target := page
		if name != "" {
			target = path.Join(path.Dir(page), name)
		}
		if _, err := fs.Stat(files, target); err != nil || anchor != "" && !hasAnchor(readFile(t, files, target), anchor) {
			brokenLinks = append(brokenLinks, link)
		}
	}
	return brokenLinks
}

func TestFindBrokenLinks(t *testing.T) {
	files := fstest.MapFS{
		"a/page.md": {Data: []byte("# Top\n[1](#top) [2](../b.md#after-id_conflict) [3](b.md) [4](../b.md#top) `[5](c.md)` [6](https://example.com)")},
		"b.md":      {Data: []byte("## After `id_conflict`\n```sh\n# top\n```\n")},
	}
	if actual, expected := findBrokenLinks(t, files, "a/page.md"), []string{"b.md", "../b.md#top"}; !slices.Equal(actual, expected) {
		t.Errorf("the broken links are %q, expected %q", actual, expected)
	}
}

func TestLinksHaveTargets(t *testing.T) {
	for _, page := range listFiles(t, ".", ".md") {
		for _, link := range findBrokenLinks(t, repository, page) {
			t.Errorf("%s: the link %s has no target", page, link)
		}
	}
}

func TestPagesNamedInSourceExist(t *testing.T) {
	for _, name := range listFiles(t, ".", ".go", ".proto", ".ts", ".sh", ".yml", ".pml") {
		for _, page := range pagePattern.FindAllString(readFile(t, repository, name), -1) {
			if _, err := fs.Stat(repository, page); err != nil {
				t.Errorf("%s names %s, which does not exist", name, page)
			}
		}
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	for _, page := range append(listFiles(t, "docs", ".md"), listFiles(t, "journal", ".md")...) {
		index := path.Join(path.Dir(page), "README.md")
		switch {
		case strings.HasPrefix(page, "docs/") || page == "journal/README.md":
			index = "README.md"
		case page == index:
			index = "journal/README.md"
		}
		if !slices.ContainsFunc(listLinks(t, repository, index), func(link string) bool { return path.Join(path.Dir(index), link) == page }) {
			t.Errorf("%s has no link to %s", index, page)
		}
	}
}
