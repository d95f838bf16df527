package permit

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/core/lease"
	"example.com/kestrel/internal/lab/agenda"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/wire"
)

var (
	rewrite = flag.Bool("rewrite", false, "replace the scripts' expected output; read the diff")
	seeds   = flag.Uint64("seeds", 150, "how many owners meet each rate of loss")
)

// givesClock has the stage's controller send its clock. Every test runs without that, and again with it.
var givesClock bool

func TestMain(m *testing.M) {
	code := m.Run()
	if code == 0 && flag.Lookup("test.fuzz").Value.String() == "" {
		givesClock = true
		code = m.Run()
	}
	os.Exit(code)
}

// A script has commands, each followed by what happens as indented lines. It plays one controller at one node, the
// sponsors a, b and c with their stand-ins a2, b2 and c2, and one cell. Any two are 50 ms apart, but the node and a.
//
//	start TTL               the session attaches, and renews every 200 ms
//	run DURATION
//	controller STATE        renews, hangs, blocked, or visits as a guest
//	cut FROM TO, heal       each is a comma-separated list of node, cell and sponsors
//	delay FROM TO DURATION
//	pause SPONSOR DURATION  it then reads what has come, after its timer has fired
//	overflow SPONSOR        its socket drops everything until the next heal
//	restart SPONSOR|cell
//	cell STATE              serves, leaderless or isolated
//	lossy                   the node hears only every tenth answer of each sponsor until the next heal
//	narrow                  the node's link drops large datagrams until the next heal
//	leave                   the node begins to stop in order
//	waits DURATION          the node has no time to spare, and its work has waited for so long
//	count                   prints the messages since the last count
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			script, err := os.ReadFile(file)
			require.NoError(t, err)
			s := newStage(t)
			for line := range strings.Lines(string(script)) {
				if strings.HasPrefix(line, "\t") {
					continue
				}
				s.story.WriteString(line)
				if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
					s.play(words)
				}
			}
			if *rewrite {
				require.NoError(t, os.WriteFile(file, []byte(s.story.String()), 0o644))
				return
			}
			require.Equal(t, string(script), s.story.String())
		})
	}
}

const (
	theCell    = group.ID(1<<16 + 1)
	theSession = 7
)

type stage struct {
	t      require.TestingT
	now    time.Duration
	events agenda.Agenda[func()]
	story  strings.Builder
	random *rand.Rand
	// delays has the links that are not as usual. A cut one's is Never.
	delays             map[[2]string]time.Duration
	datagrams, touches int
	narrow, toldNarrow bool
	lossy              bool
	weather            *weather

	holder                  *Holder
	controller              string
	sent                    []time.Duration
	believesUntil, heirActs time.Duration
	workBy                  time.Duration
	believes                bool
	sponsors                map[string]*stagedSponsor
	register                *Register
	session                 lease.Session
	cellState               string
	index                   uint64
	standing                Standing
	ended, namesNoSupport   bool
	sparesAll               bool
}

type stagedSponsor struct {
	*Sponsor
	stage       *stage
	name        string
	pausedUntil time.Duration
	input       Input
	overflows   bool
	unread      []*wire.SponsorMessage
	told        SponsorCounts
}

func newStage(t require.TestingT) *stage {
	return &stage{t: t, random: rand.New(rand.NewPCG(1, 2))}
}

func (s *stage) tell(format string, arguments ...any) {
	fmt.Fprintf(&s.story, "\t%5.2f s  %s\n", s.now.Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *stage) duration(word string) time.Duration {
	d, err := time.ParseDuration(word)
	require.NoError(s.t, err)
	return d
}

func (s *stage) play(words []string) {
	switch words[0] {
	case "start":
		s.start(s.duration(words[1]))
	case "run":
		s.run(s.duration(words[1]))
	case "controller":
		s.controller = words[1]
	case "cell":
		s.cellState = words[1]
	case "cut", "delay":
		delay := Never
		if words[0] == "delay" {
			delay = s.duration(words[3])
		}
		for from := range strings.SplitSeq(words[1], ",") {
			for to := range strings.SplitSeq(words[2], ",") {
				s.delays[[2]string{from, to}] = delay
			}
		}
	case "narrow":
		s.narrow = true
	case "lossy":
		s.lossy = true
	case "heal":
		s.lossy = false
		s.narrow = false
		clear(s.delays)
		for _, sponsor := range s.sponsors {
			sponsor.overflows = false
		}
	case "pause":
		s.sponsors[words[1]].pausedUntil = s.now + s.duration(words[2])
	case "overflow":
		s.sponsors[words[1]].overflows = true
	case "restart":
		s.restart(words[1])
	case "leave":
		s.holder.Leave(s.now)
	case "waits":
		s.holder.ExpectWaits(s.now, s.duration(words[1]), 0)
	case "count":
		s.tell("%d datagrams and %d touches", s.datagrams, s.touches)
		s.datagrams, s.touches = 0, 0
	default:
		require.Fail(s.t, "unknown command", words[0])
	}
}

func (s *stage) start(ttl time.Duration) {
	s.now, s.events, s.datagrams, s.touches = 0, agenda.Agenda[func()]{}, 0, 0
	s.delays, s.sponsors = map[[2]string]time.Duration{}, map[string]*stagedSponsor{}
	s.controller, s.cellState, s.sent, s.index = "renews", "serves", nil, 1
	s.ended, s.namesNoSupport, s.standing = false, false, Fit
	s.believes, s.believesUntil = true, ttl
	s.workBy = 0
	s.narrow, s.toldNarrow, s.lossy = false, false, false
	for _, name := range []string{"a", "b", "c", "a2", "b2", "c2"} {
		s.restart(name)
	}
	s.session = lease.Session{ID: theSession, TTL: ttl, Attachment: 1}
	s.register = NewRegister(0)
	s.register.Copy(slices.Values([]lease.Session{s.session}))
	s.holder = NewHolder(s, s, s.random)
	s.holder.Open(0, theSession, ttl, "node")
	s.holder.Follow(theSession, theCell, true)
}

func (s *stage) restart(name string) {
	if name != "cell" {
		made := &stagedSponsor{stage: s, name: name}
		made.Sponsor = NewSponsor(made, s, initial, s.random)
		s.sponsors[name] = made
		return
	}
	s.index++
	s.register = NewRegister(s.now)
	s.register.Loaded(s.index, slices.Values([]lease.Session{s.session}), nil)
}

// run takes steps of 10 ms, and checks at each that nobody believes in a session that has ended.
func (s *stage) run(length time.Duration) {
	for end := s.now + length; s.now < end; s.now += 10 * time.Millisecond {
		s.register.SetTime(s.now, s.cellState != "isolated", s.cellState == "serves")
		if s.now%period == 0 && s.controller != "hangs" {
			s.renew()
		}
		s.holder.Advance(s.now)
		for s.events.Due(s.now + 1) {
			_, do := s.events.Next()
			do()
			s.holder.Advance(s.now)
		}
		for _, name := range []string{"a", "b", "c", "a2", "b2", "c2"} {
			s.sponsors[name].step()
		}
		s.judge()
		if believes := s.now < s.believesUntil; believes != s.believes {
			s.believes = believes
			s.tell("the controller %s", map[bool]string{true: "believes again", false: "is in doubt"}[believes])
		}
	}
}

func (s *stage) renew() {
	s.sent = append(s.sent, s.now)
	blocked := Blockage{Everywhere: s.controller == "blocked", Guest: s.controller == "visits"}
	if givesClock {
		blocked.SentAt = time.Hour + s.now
	}
	if s.workBy != 0 {
		blocked.Left = cmp.Or(s.workBy-s.now, -1)
	}
	blocked.Believes = max(s.believesUntil-s.now, 0)
	if s.weather != nil && s.weather.forgetful {
		blocked.Left, blocked.Believes = 0, 0
	}
	s.holder.Renew(s.now, theSession, uint64(len(s.sent)), blocked)
	s.workBy = 0
	if left := s.holder.TimeLeft(s.now, theSession); left != 0 {
		s.workBy = s.now + left
	}
}

func (s *stage) judge() {
	if s.ended {
		return
	}
	// A new session is Present until its first touch.
	if standing := min(s.register.Standing(theSession), Fit); (standing == Fit) != (s.standing == Fit) && s.now > time.Second {
		s.standing = standing
		s.tell("the session %s", map[bool]string{true: "may inherit again", false: "may not inherit"}[standing == Fit])
	}
	verdicts, _ := s.register.Judge(0)
	if len(verdicts) == 0 || s.sparesAll || s.cellState != "serves" {
		return
	}
	s.ended = true
	heirActs := max(verdicts[0].BeliefEnds, s.now)
	require.LessOrEqual(s.t, heirActs, s.now+limits.MostEmbargo)
	s.heirActs = heirActs
	s.checkBelief()
	cause := map[bool]string{true: "has lost its supports", false: "has run out"}[verdicts[0].Withdrawn]
	s.tell("the cell ends the session, whose permit %s; an heir may act at %.2f s", cause, heirActs.Seconds())
}

func (s *stage) checkBelief() {
	if s.ended && s.believesUntil > s.now {
		require.LessOrEqual(s.t, s.believesUntil, s.heirActs, "two believers\n%s", &s.story)
	}
}

func (s *stage) send(from, to string, deliver func()) {
	delay, unusual := s.delays[[2]string{from, to}]
	if !unusual && from+to != "nodea" && from+to != "anode" {
		delay = 50 * time.Millisecond
	}
	if w := s.weather; w != nil && from[0] != 'a' && to[0] != 'a' && to != "cell" {
		delay = w.oneWay
		if w.loses(s.now) {
			return
		}
	}
	if delay != Never {
		s.events.Add(s.now+delay, deliver)
	}
}

func (s *stage) Posts(group.ID) (Posts, bool) {
	return Posts{{Region: "a"}, {Region: "b"}, {Region: "c"}}, true
}

func (s *stage) Candidates(_ string, post Post) []string {
	return []string{post.Region, post.Region + "2"}
}

func (s *stage) Voters(group.ID) ([]string, uint64) { return []string{"cell"}, 1 }
func (s *stage) Learn(group.ID, []string, uint64)   {}
func (s *stage) ToVoter(string, *wire.Envelope)     { require.Fail(s.t, "only sponsors tell voters") }

func (s *stage) ToNode(site string, message *wire.RenewalMessage) {
	s.datagrams++
	if s.narrow && message.SizeVT() > 1000 {
		return
	}
	renewals := proto.CloneOf(message.Sponsor)
	s.send("node", site, func() {
		if to := s.sponsors[site]; to.overflows {
			to.input.Drops++
		} else {
			to.unread = append(to.unread, renewals)
			to.step()
		}
	})
}

// Touch is tried again every 100 ms until it gets through, as a stream does.
func (s *stage) Touch(_ group.ID, touch *wire.Touch, within time.Duration, _ bool) {
	s.touches++
	done, saved := false, false
	finish := func(answer *wire.Touched) {
		if !done {
			done = true
			s.holder.Touched(s.now, theCell, touch.Number, answer)
		}
	}
	s.events.Add(s.now+within, func() { finish(nil) })
	if s.weather != nil {
		s.weather.touch(touch, finish)
		return
	}
	var try func()
	try = func() {
		if done || saved {
			return
		}
		s.events.Add(s.now+period/2, try)
		s.send("node", "cell", func() {
			if saved || s.cellState != "serves" {
				return
			}
			saved = true
			answer := s.save(touch)
			s.send("cell", "node", func() { finish(answer) })
		})
	}
	try()
}

func (s *stage) save(whole *wire.Touch) *wire.Touched {
	touch := whole.Sessions[0]
	s.index++
	answer := &wire.Touched{Index: s.index, Attachments: []uint64{0}, Newest: []uint64{0}, Barriers: []uint64{0}}
	if s.ended {
		return answer
	}
	if none := len(touch.Supports) == 0; none != s.namesNoSupport && s.now > time.Second {
		s.namesNoSupport = none
		s.tell("the cell saves a permit for %.1f s that names %d supports", milliseconds(touch.LastsMs).Seconds(), len(touch.Supports))
	}
	if touch.Narrow != s.toldNarrow {
		s.toldNarrow = touch.Narrow
		s.tell("the cell hears that the link is %s", map[bool]string{true: "narrow", false: "wide"}[touch.Narrow])
	}
	s.session.Touched = s.index
	left, down := s.register.Touch(s.session, whole, touch, s.now)
	answer.LeftMs, answer.DownMs = []uint32{left}, []uint32{down}
	answer.Attachments[0] = s.session.Attachment
	return answer
}

func (s *stage) Confirm(_ uint64, confirmations []*wire.Confirmation) {
	if sequence := confirmations[0].Sequence; sequence > 0 {
		s.believesUntil = max(s.believesUntil, s.sent[sequence-1]+s.session.TTL)
		s.checkBelief()
	}
}

func (p *stagedSponsor) step() {
	s := p.stage
	if s.now < p.pausedUntil {
		return
	}
	p.input.Unread = len(p.unread) > 0
	p.Advance(s.now, p.input)
	for _, renewals := range p.unread {
		p.Receive(s.now, "node", renewals)
	}
	p.unread = nil
	if p.Withdrawals > p.told.Withdrawals && !s.ended {
		s.tell("%s withdraws", p.name)
	}
	p.told = p.SponsorCounts
}

func (p *stagedSponsor) ToNode(_ string, message *wire.RenewalMessage) {
	s := p.stage
	s.datagrams++
	if s.lossy && message.Sponsor.Number%10 != 0 {
		return
	}
	s.send(p.name, "node", func() { s.holder.Receive(s.now, p.name, message.Sponsor) })
}

func (p *stagedSponsor) ToVoter(_ string, envelope *wire.Envelope) {
	s := p.stage
	s.datagrams++
	s.send(p.name, "cell", func() { s.register.Hear(envelope.Withdrawal) })
}
