using System;
using System.Threading;

namespace Skidline
{
    /// <summary>Who this player is, and in which race, as SkidlineOptions in skidline.h.</summary>
    public sealed class Options
    {
        public string KeyPath, RosterPath, DataPath, Listen;
        public Config Config = Race.DefaultConfig();
        public ITransport Transport;
        // Talks only inside Refresh. A C peer took 1.1 to 1.5% of a core with it, 1.4 to 2.0% without, and 3.5 to 3.9%
        // on a polled transport without (`journal/engines.md`). It is off since a hitch then holds up the others, and
        // far races stall 0.7 to 1.2% at the median (`journal/bugs/costs.md`). Turn it on only for a transport that no
        // other thread may touch.
        public bool OneThread;
        // Leaves trace.jsonl, at about 1 MB a minute and a hash of each settled state. Turn it on in play tests. See `journal/own-races.md`.
        public bool Trace;
    }

    /// <summary>One player's end of one race. Dispose of it, or the library's thread outlives your code.</summary>
    public sealed unsafe class Peer : IDisposable
    {
        readonly Callbacks callbacks;
        readonly byte[] previous, current;
        readonly bool runsOnAnyThread;
        Effect[] effects = new Effect[16];
        // Both change under a lock on `callbacks`, which is never held over a call that waits or calls back.
        ulong handle;
        Thread leaver;
        volatile bool hasLeft, isDone;

        /// <summary>Joins a race, or after a crash rejoins it. Refresh straight away.</summary>
        public Peer(Game game, Options options) : this(game, options.Transport, null,
            (Native.Game* its, Native.Transport* transport, out ulong peer) => Join(options, its, transport, out peer)) { }

        internal delegate Code Joining(Native.Game* game, Native.Transport* transport, out ulong peer);

        /// <summary>In a party, the `lender` has its transport.</summary>
        internal Peer(Game game, ITransport transport, Callbacks lender, Joining join)
        {
            previous = new byte[game.StateSize];
            current = new byte[previous.Length];
            callbacks = new Callbacks(game, lender) { Transport = transport };
            runsOnAnyThread = game.RunsOnAnyThread;
            try
            {
                var native = callbacks.NativeGame();
                var own = callbacks.NativeTransport();
                fixed (byte* build = Native.Utf8(game.Build), rules = Native.Utf8(game.Rules))
                {
                    native.Build = build;
                    native.Rules = rules;
                    callbacks.Check(join(&native, transport == null ? null : &own, out handle));
                }
                Native.Check(Native.skidline_peer_seat(handle, out var seat));
                Seat = seat;
            }
            catch
            {
                if (handle != 0) Abandon();
                callbacks.Dispose();
                throw;
            }
        }

        public int Seat { get; }

        internal ulong Handle => handle;

        /// <summary>The state to draw, as of the last refresh.</summary>
        public ReadOnlySpan<byte> Current => current;

        /// <summary>The state before it, to interpolate from by the refresh's Fraction.</summary>
        public ReadOnlySpan<byte> Previous => previous;

        /// <summary>
        /// Call it at each refresh of the display, with the controls as they are now. All physics runs in here.
        /// It throws what the game or the transport has thrown, and the peer is then only good for disposing of.
        /// </summary>
        public Refresh Refresh(ulong input)
        {
            callbacks.Check(Code.Ok);
            fixed (byte* from = previous, to = current)
            {
                callbacks.Check(Native.skidline_peer_refresh(handle, input, from, to, (UIntPtr)current.Length, out var refresh));
                isDone = refresh.Done;
                return refresh;
            }
        }

        /// <summary>What has become of the game's effects in the last refresh, in order. It is good until the next call.</summary>
        public ReadOnlySpan<Effect> Effects()
        {
            UIntPtr count;
            fixed (Effect* room = effects) Native.Check(Native.skidline_peer_effects(handle, room, (UIntPtr)effects.Length, out count));
            if ((int)count <= effects.Length) return new ReadOnlySpan<Effect>(effects, 0, (int)count);
            effects = new Effect[(int)count];
            return Effects();
        }

        /// <summary>
        /// If the last refresh has rolled back, copies out one frame's state as it was and as it is now, and gives that frame.
        /// Draw things off by the difference, and let that die away. If not, it gives Race.NoFrame.
        /// </summary>
        public int Correction(byte[] was, byte[] now)
        {
            fixed (byte* from = was, to = now)
            {
                Native.Check(Native.skidline_peer_correction(handle, from, to, (UIntPtr)Math.Min(was.Length, now.Length), out var frame));
                return frame;
            }
        }

        /// <summary>Takes the controls between two refreshes, so that a press that is over by the next is not lost.</summary>
        public void ReadControls(ulong input) => Native.Check(Native.skidline_peer_read_controls(handle, input));

        /// <summary>What the result proves, once the status is Finished or Void. It needs no disk.</summary>
        public Statement Result()
        {
            Native.Check(Native.skidline_peer_result(handle, out var statement));
            return statement;
        }

        /// <summary>The text of that result's file, to send to whoever counts results.</summary>
        public string ResultJson() => Text(Native.skidline_peer_result_json);

        /// <summary>The text of this seat's record that the race broke off, once a refresh says Abandoned. Send it likewise.</summary>
        public string AbandonmentJson() => Text(Native.skidline_peer_abandonment_json);

        /// <summary>The text of a proof of cheating that came after the finish, or "". Ask once it is Done, and send it with the result.</summary>
        public string ProofJson() => Text(Native.skidline_peer_proof_json);

        /// <summary>What is not saved and why, a line for each file. Show it whenever a refresh says Unsaved.</summary>
        public string Unsaved() => Text(Native.skidline_peer_unsaved);

        public Stats Stats()
        {
            Native.Check(Native.skidline_peer_stats(handle, out var stats));
            return stats;
        }

        /// <summary>How the race has gone for this player so far, small enough to upload.</summary>
        public Summary Summary()
        {
            Native.Check(Native.skidline_peer_summary(handle, out var summary));
            return summary;
        }

        /// <summary>How the race ended, or else what is holding it up. Empty if all is well.</summary>
        public string Reason()
        {
            var text = stackalloc byte[128];
            Native.Check(Native.skidline_peer_reason(handle, text, (UIntPtr)128));
            return Native.Text(text);
        }

        /// <summary>
        /// Leaves the race, and returns at once. Close the game's screen: Settled and Notice are not called again. The rest may
        /// need this seat for up to 80 s, so keep refreshing until Done, or dispose of the peer.
        /// </summary>
        public void Leave()
        {
            Native.Check(Native.skidline_peer_leave(handle));
            hasLeft = true;
        }

        /// <summary>Who is missing and for how long yet, within 2 s of the race's losing its quorum.</summary>
        public Holdup Holdup()
        {
            Native.Check(Native.skidline_peer_holdup(handle, out var holdup));
            return holdup;
        }

        /// <summary>
        /// Leaves, and lets the player drive on alone until Done. That gives no result, and counts as quitting if the others
        /// raced on: say so first. It throws unless the holdup's LeftMs is 0.
        /// </summary>
        public void FinishUnranked() => Native.Check(Native.skidline_peer_finish_unranked(handle));

        /// <summary>
        /// Before the peer is done, this leaves politely. If the game RunsOnAnyThread, it returns at once: see Leavers.
        /// If not, it blocks while the rest need the peer, for 80 s at most. Once the peer is gone, it throws what the
        /// game or the transport has thrown, unless another call has.
        /// </summary>
        public void Dispose()
        {
            // Any other peer goes at once, and the next may be waiting for its port.
            if (runsOnAnyThread && IsPolite && !isDone && handle != 0) DisposeInBackground();
            else callbacks.End(ref handle, Ender(IsPolite));
            Thread started;
            lock (callbacks) started = leaver;
            if (started == Thread.CurrentThread || runsOnAnyThread && started?.IsAlive == true) return;
            started?.Join();
            callbacks.ThrowIfUntold();
        }

        /// <summary>
        /// Disposes of it on another thread, where the game's physics and any transport then run. It is a foreground thread, so a
        /// plain .NET program waits for it before it exits. Leavers.Wait waits for it too, and throws what was thrown there.
        /// So does Dispose, unless the game RunsOnAnyThread.
        /// </summary>
        public Thread DisposeInBackground()
        {
            lock (callbacks)
            {
                if (leaver != null) return leaver;
                var peer = handle;
                var isPolite = IsPolite;
                var free = Ender(isPolite);
                var code = isPolite ? Native.skidline_peer_leave(peer) : Code.Ok;
                if (code != Code.Broken && code != Code.BadHandle) Native.Check(code);
                leaver = Leavers.Start(callbacks, () =>
                {
                    while (callbacks.Freed(ref handle, free(peer)) == Code.Busy) Thread.Sleep(1);
                });
                handle = 0;
                return leaver;
            }
        }

        /// <summary>Disposes of it at once, unless it is leaving in the background. The others take that for a crash.</summary>
        public void Abandon() => callbacks.End(ref handle, Native.skidline_peer_abandon);

        // A game that has caught an exception, and has not left, may mean to join again in time.
        bool IsPolite => !callbacks.IsSpoiled && (hasLeft || !callbacks.IsTold);

        static Func<ulong, Code> Ender(bool isPolite) => isPolite ? (Func<ulong, Code>)Native.skidline_peer_free : Native.skidline_peer_abandon;

        string Text(Native.TextCall call) => Native.Text(handle, call);

        static Code Join(Options options, Native.Game* game, Native.Transport* transport, out ulong peer)
        {
            var config = options.Config;
            fixed (byte* key = Native.Utf8(options.KeyPath), roster = Native.Utf8(options.RosterPath),
                data = Native.Utf8(options.DataPath), listen = Native.Utf8(options.Listen))
            {
                var native = new Native.Options
                {
                    KeyPath = key,
                    RosterPath = roster,
                    DataPath = data,
                    Listen = listen,
                    Config = &config,
                    Transport = transport,
                    OneThread = Native.Flag(options.OneThread),
                    Trace = Native.Flag(options.Trace),
                };
                return Native.skidline_peer_join(game, &native, out peer);
            }
        }
    }
}
