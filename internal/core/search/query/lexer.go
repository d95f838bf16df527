package query

import (
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// Error is a fault at one place in a query.
type Error struct {
	// Position counts characters from 1.
	Position int
	Cause    string
}

func (e *Error) Error() string { return fmt.Sprintf("query, at position %d: %s", e.Position, e.Cause) }

type tokenKind uint8

const (
	tokenEnd tokenKind = iota
	tokenWord
	tokenQuoted
	tokenSymbol
)

type token struct {
	kind     tokenKind
	text     string
	position int
}

func (t token) errorf(format string, args ...any) error {
	return &Error{Position: t.position, Cause: fmt.Sprintf(format, args...)}
}

func (t token) String() string {
	if t.kind == tokenEnd {
		return "the end"
	}
	return fmt.Sprintf("%q", t.text)
}

// is reports whether the token is one of some symbols or keywords.
func (t token) is(texts ...string) bool {
	for _, text := range texts {
		if t.kind != tokenQuoted && strings.EqualFold(t.text, text) {
			return true
		}
	}
	return false
}

// Longer symbols come first.
var symbols = []string{"<=", ">=", "==", "!=", "&&", "||", "<", ">", "=", "!", "(", ")", ","}

func inWord(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || strings.ContainsRune("_.-/:+%@", r)
}

// lex splits a query into tokens, of which the last is the end.
func lex(text string) ([]token, error) {
	tokens := make([]token, 0, 16)
	for position := 1; ; {
		rest := strings.TrimLeftFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r == '\uFEFF' })
		position += utf8.RuneCountInString(text[:len(text)-len(rest)])
		if rest == "" {
			return append(tokens, token{position: position}), nil
		}
		next, size, err := firstToken(rest, position)
		if err != nil {
			return nil, err
		}
		tokens = append(tokens, next)
		position += utf8.RuneCountInString(rest[:size])
		text = rest[size:]
	}
}

func firstToken(text string, position int) (first token, size int, err error) {
	if size := len(text) - len(strings.TrimLeftFunc(text, inWord)); size > 0 {
		return token{tokenWord, text[:size], position}, size, nil
	}
	for _, symbol := range symbols {
		if strings.HasPrefix(text, symbol) {
			return token{tokenSymbol, symbol, position}, len(symbol), nil
		}
	}
	first.position = position
	quote, _ := utf8.DecodeRuneInString(text)
	if quote != '"' && quote != '\'' {
		return first, 0, first.errorf("unexpected character %q", quote)
	}
	var quoted strings.Builder
	for i := 1; i < len(text); i++ {
		if text[i] == text[0] {
			return token{tokenQuoted, quoted.String(), position}, i + 1, nil
		}
		if text[i] == '\\' && i+1 < len(text) && (text[i+1] == text[0] || text[i+1] == '\\') {
			i++
		}
		quoted.WriteByte(text[i])
	}
	return first, 0, first.errorf("the quote is never closed")
}
