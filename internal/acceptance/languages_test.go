package acceptance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/shared/limits"
)

var languageTests = map[string]func(user){
	"curl":       func(u user) { acquirePutSearch(u, u.curl()) },
	"grpcurl":    func(u user) { acquirePutSearch(u, u.grpcurl()) },
	"curl-whole": createAndRequestOverHTTP,
	"bad-json":   badJSONChangesNothing,
	"python":     pythonClient,
}

// caller makes one call with a command-line tool, and returns the messages that it prints.
type caller func(method string, request any) []object

func (u user) messages(command *exec.Cmd, request any) (messages []object) {
	u.Helper()
	body, isText := request.(string)
	if !isText {
		encoded, err := json.Marshal(request)
		require.NoError(u, err)
		body = string(encoded)
	}
	command.Stdin = strings.NewReader(body)
	output, _ := command.CombinedOutput()
	for decoder := json.NewDecoder(strings.NewReader(string(output))); decoder.More(); {
		var message object
		require.NoError(u, decoder.Decode(&message), "%s", output)
		if result, streamed := message["result"].(object); streamed {
			message = result
		}
		messages = append(messages, message)
	}
	require.NotEmpty(u, messages, "%s", command)
	return messages
}

func (u user) curl(flags ...string) caller {
	u.needs("curl")
	return func(method string, request any) []object {
		url := u.Sites[1].HTTP + "/v1/" + method
		return u.messages(exec.Command("curl", append(flags, "-sS", "--noproxy", "*", "--data-binary", "@-", url)...), request)
	}
}

func (u user) grpcurl() caller {
	u.needs("grpcurl")
	return func(method string, request any) []object {
		return u.messages(exec.Command("grpcurl", "-plaintext", "-format-error", "-d", "@", u.Sites[1].Addr, "kestrel.v1."+method), request)
	}
}

func reason(failure []object) any {
	details, _ := failure[0]["details"].([]any)
	if len(details) == 0 {
		return failure[0]
	}
	return details[0].(object)["reason"]
}

func acquirePutSearch(u user, call caller) {
	name := filepath.Base(u.key)
	session := call("Ownership/OpenSession", object{"name": name, "ttl_ms": longTTL.Milliseconds()})[0]["session"]
	grant := call("Ownership/Acquire", object{"session": session, "key": u.key})[0]["grant"].(object)
	require.NotContains(u, call("Ownership/Renew", object{"session": session, "sequence": 1})[0], "code")
	put := object{"key": u.key, "fence": grant["fence"], "value": []byte("hello")}
	version := call("Ownership/Put", put)[0]["version"]
	record := call("Ownership/Get", object{"key": u.key})[0]["record"].(object)
	require.Equal(u, []any{"aGVsbG8=", version, grant["fence"]}, []any{record["value"], record["version"], record["fence"]})
	require.Empty(u, call("Ownership/CloseSession", object{"session": session})[0])
	require.Equal(u, "FENCED", reason(call("Ownership/Put", put)))

	u.eventually("the host is found", func() bool {
		clock := call("HostSearch/Report", object{})[0]["clock"]
		call("HostSearch/Report", object{"clock": clock, "hosts": []object{{"id": name, "attrs": object{"cpu": 12}}}})
		return strings.Contains(fmt.Sprint(call("HostSearch/Search", object{"query": "cpu < 50"})), "id:"+name)
	})
}

func createAndRequestOverHTTP(u user) {
	call := u.curl()
	open := func(name, pool string) func(object) []object {
		session := call("Ownership/OpenSession", object{"name": name, "pool": pool, "ttl_ms": longTTL.Milliseconds()})[0]["session"]
		return func(terms object) []object {
			terms["session"], terms["key"] = session, u.key
			return call("Ownership/Acquire", terms)
		}
	}
	first, second, stranger := open("first", "http"), open("second", "http"), open("stranger", "")
	create, request := object{"create": object{"value": []byte("whole")}}, object{"recall": true, "queue": true, "request_id": 1}
	require.Equal(u, "NOT_FOUND", reason(first(object{"if_exists": true})))
	require.Equal(u, "INVALID", reason(first(object{"if_exists": true, "create": object{}})))
	grant := first(create)[0]["grant"].(object)
	require.Equal(u, []any{"d2hvbGU=", "1"}, []any{grant["value"], grant["version"]})
	require.Equal(u, "EXISTS", reason(second(create)))
	require.Equal(u, "HELD", reason(stranger(request)))
	require.Contains(u, second(request)[0], "cursor")
	require.Empty(u, call("Ownership/Release", object{"key": u.key, "fence": grant["fence"]})[0])
	require.Equal(u, "second@"+u.Sites[1].Name, u.record(u.dial(0), u.key).Owner)
}

func badJSONChangesNothing(u user) {
	call := u.curl()
	_, fence := u.hold(0)
	put := fmt.Sprintf(`{"key": %q, "fence": %d, `, u.key, fence)
	for complaint, body := range map[string]string{
		"malformed":     put,
		"unknown field": put + `"value": "eA==", "expect_version": 9}`,
		"bytes":         put + `"value": "not base64!"}`,
		"the limit is":  put + `"value": "` + strings.Repeat("A", 2*limits.ValueBytes) + `"}`,
		"over the":      put + `"value": "` + strings.Repeat("A", 2*limits.BatchBytes) + `"}`,
	} {
		failure := call("Ownership/Put", body)[0]
		require.EqualValues(u, 3, failure["code"], complaint)
		require.Equal(u, "INVALID", reason([]object{failure}), complaint)
		require.Contains(u, failure["message"], complaint)
	}
	require.Empty(u, u.record(u.dial(0), u.key).Value)
	require.Contains(u, call("Ownership/Put", "\ufeff"+put+"\r\n\r\n"+`"value": "eA=="}`)[0], "version")
	require.EqualValues(u, 3, call("HostSearch/Search", object{"query": "cpu <"})[0]["error"].(object)["code"])
}

func pythonClient(u user) {
	u.needs("python3")
	tests := exec.Command("python3", "-B", "-W", "error", "-m", "unittest")
	tests.Dir = filepath.Join(root, "python")
	tests.Env = append(os.Environ(), "KESTREL_HTTP="+u.Sites[2].HTTP, "KESTREL_HOME="+u.Sites[3].Name)
	output, err := tests.CombinedOutput()
	require.NoError(u, err, "%s", output)
	require.Regexp(u, `Ran [1-9]\d* tests`, string(output))
}
