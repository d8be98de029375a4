using System;

namespace Skidline
{
    /// <summary>How one player takes part, as SkidlinePartyOptions in skidline.h. A number that is 0 has its default.</summary>
    public sealed class PartyOptions
    {
        public string KeyPath, Name, Build, Listen, ReachedAt, Introducer, Certificate;
        public Config Config = Race.DefaultConfig();
        public ITransport Transport;
        public uint LoadingWaitMs;
        public byte Capacity, CupRaces;
        public bool KeepsInputDelay, HideAddress;
        // Leaves trace.jsonl, at about 1 MB a minute and a hash of each settled state. Turn it on in play tests. See `journal/own-races.md`.
        public bool Trace;
    }

    /// <summary>One player's end of a party, which outlives its races. Dispose of it, or the library's thread outlives your code.</summary>
    public sealed unsafe class Party : IDisposable
    {
        readonly Callbacks callbacks;
        ulong handle;

        Party(PartyOptions options, bool hosts, string invitation)
        {
            callbacks = new Callbacks(null) { Transport = options.Transport };
            var transport = callbacks.NativeTransport();
            var config = options.Config;
            using (var texts = new Native.Texts(new[] { options.KeyPath, options.Name, options.Build, options.Listen, options.ReachedAt,
                options.Introducer, options.Certificate }))
            {
                var native = new Native.PartyOptions
                {
                    KeyPath = texts.Items[0],
                    Name = texts.Items[1],
                    Build = texts.Items[2],
                    Listen = texts.Items[3],
                    ReachedAt = texts.Items[4],
                    Config = &config,
                    Transport = options.Transport == null ? null : &transport,
                    LoadingWaitMs = options.LoadingWaitMs,
                    Capacity = options.Capacity,
                    CupRaces = options.CupRaces,
                    KeepsInputDelay = Native.Flag(options.KeepsInputDelay),
                    Introducer = texts.Items[5],
                    Certificate = texts.Items[6],
                    HideAddress = Native.Flag(options.HideAddress),
                    Trace = Native.Flag(options.Trace),
                };
                var code = hosts ? Native.skidline_party_host(&native, out handle)
                    : Native.skidline_party_join(&native, Native.Utf8(invitation), out handle);
                if (code != Code.Ok) callbacks.Dispose();
                Native.Check(code);
            }
        }

        /// <summary>Founds a party, which anyone with its Invitation may join. It can race at once, alone.</summary>
        public static Party Host(PartyOptions options) => new Party(options, true, null);

        /// <summary>After a crash the same key and invitation bring a member back, and into its race if that is still on.</summary>
        public static Party Join(PartyOptions options, string invitation) => new Party(options, false, invitation);

        /// <summary>To a party of these keys and no others, which all Join. With a transport it needs no addresses.</summary>
        public static string ClosedInvitation(string name, string[] keys, string[] addresses = null)
        {
            if (addresses != null && addresses.Length != keys.Length) throw new ArgumentException("each key needs an address");
            using (Native.Texts who = new Native.Texts(keys), at = new Native.Texts(addresses ?? keys))
                return Native.Text(0, (ulong none, byte* text, UIntPtr size, out UIntPtr needed) => Native.skidline_closed_invitation(
                    Native.Utf8(name), who.Items, addresses == null ? null : at.Items, (UIntPtr)keys.Length, text, size, out needed));
        }

        /// <summary>
        /// Call it until it is false, some times a second, in a race too. It throws what the transport has thrown, and
        /// SeatTaken if a later launch went on while this one was frozen.
        /// </summary>
        public bool Poll(out News news)
        {
            fixed (News* room = &news) callbacks.Check(Native.skidline_party_poll(handle, room));
            return news.Kind != NewsKind.None;
        }

        public Overview Overview()
        {
            Overview overview;
            Native.Check(Native.skidline_party_overview(handle, &overview));
            return overview;
        }

        public string Invitation() => Native.Text(handle, Native.skidline_party_invitation);

        /// <summary>An invitation that leads to every member. Save it whenever they change, to Join with after a crash.</summary>
        public string WayBack() => Native.Text(handle, Native.skidline_party_way_back);

        public Member[] Members()
        {
            var all = new Member[Skidline.Race.MaxSeats];
            fixed (Member* room = all) return Filled(all, room, Native.skidline_party_members);
        }

        /// <summary>To the member in a place, or with Race.NoPlace to all others. It arrives once and in order.</summary>
        public void Send(byte place, byte[] bytes) => Native.Check(Native.skidline_party_send(handle, place, bytes, (UIntPtr)bytes.Length));

        public void Choose(byte[] choice) => Native.Check(Native.skidline_party_choose(handle, choice, (UIntPtr)choice.Length));

        public void SetSettings(byte[] bytes) => Native.Check(Native.skidline_party_set_settings(handle, bytes, (UIntPtr)bytes.Length));

        public void SetReady(bool ready) => Native.Check(Native.skidline_party_set_ready(handle, Native.Flag(ready)));

        /// <summary>For a host that is ready: calls a race of all who are. Each of them gets Load or CalledOff.</summary>
        public void Start() => Native.Check(Native.skidline_party_start(handle));

        /// <summary>The same, with no seat for those with these keys.</summary>
        public void StartWithout(params string[] keys)
        {
            using (var who = new Native.Texts(keys)) Native.Check(Native.skidline_party_start_without(handle, who.Items, (UIntPtr)keys.Length));
        }

        /// <summary>With Seats, all that the race of the last Load is made from.</summary>
        public Start LastStart()
        {
            Start start;
            Native.Check(Native.skidline_party_last_start(handle, &start));
            return start;
        }

        public Person[] Seats()
        {
            var all = new Person[Skidline.Race.MaxSeats];
            fixed (Person* room = all) return Filled(all, room, Native.skidline_party_seats);
        }

        public void Loaded() => Native.Check(Native.skidline_party_loaded(handle));

        /// <summary>Gives up the seat of the last Load. The player stays in the party.</summary>
        public void SitOut() => Native.Check(Native.skidline_party_sit_out(handle));

        /// <summary>Starts this player's end of the race, after Go. Refresh it straight away.</summary>
        public Peer Race(Game game, string dataPath, bool oneThread = false) =>
            new Peer(game, null, callbacks, (Native.Game* its, Native.Transport* none, out ulong peer) =>
                Native.skidline_party_race(handle, its, Native.Utf8(dataPath), Native.Flag(oneThread), out peer));

        /// <summary>Verifies the result that the race's peer has once it is Finished or Void, and counts it in the cup. One that was removed has none.</summary>
        public void Score(Peer peer) => Native.Check(Native.skidline_party_score(handle, peer.Handle));

        /// <summary>Every member who has a place in the cup, the leader first.</summary>
        public Score[] Cup()
        {
            var all = new Score[16 * Skidline.Race.MaxSeats];
            fixed (Score* room = all) return Filled(all, room, Native.skidline_party_cup);
        }

        /// <summary>The same, with any guests and bots among them.</summary>
        public Score[] Table()
        {
            var all = new Score[16 * Skidline.Race.MaxRacers];
            fixed (Score* room = all) return Filled(all, room, Native.skidline_party_table);
        }

        /// <summary>
        /// Leaves the party, which takes half a second at most. A race that is under way goes on. Once the party is gone,
        /// it throws what the transport has thrown, unless Poll has.
        /// </summary>
        public void Dispose()
        {
            callbacks.End(ref handle, Native.skidline_party_free);
            callbacks.ThrowIfUntold();
        }

        delegate Code ListCall(ulong party, void* items, UIntPtr room, out UIntPtr count);

        T[] Filled<T>(T[] all, void* room, ListCall call)
        {
            Native.Check(call(handle, room, (UIntPtr)all.Length, out var count));
            Array.Resize(ref all, (int)count);
            return all;
        }
    }
}
