// The way from the library back into C#. IL2CPP can call only static methods that carry the attribute, so each finds
// its game through `user`. No exception may cross the library: the first is kept, and thrown when the call is back.

using System;
using System.Collections.Generic;
using System.IO;
using System.Runtime.ExceptionServices;
using System.Runtime.InteropServices;
using System.Threading;

namespace Skidline
{
    /// <summary>IL2CPP and Mono's AOT compiler know it by its name alone.</summary>
    [AttributeUsage(AttributeTargets.Method)]
    sealed class MonoPInvokeCallbackAttribute : Attribute
    {
        public MonoPInvokeCallbackAttribute(Type type) { }
    }

    sealed unsafe class Callbacks : IDisposable
    {
        const CallingConvention C = CallingConvention.Cdecl;
        [UnmanagedFunctionPointer(C)] delegate void StartCall(IntPtr user, void* state);
        [UnmanagedFunctionPointer(C)] delegate void FrameCall(IntPtr user, void* state, int frame, void* inputs);
        [UnmanagedFunctionPointer(C)] delegate byte RankingCall(IntPtr user, void* state, void* seats);
        [UnmanagedFunctionPointer(C)] delegate void StandingsCall(IntPtr user, void* state, void* seats);
        [UnmanagedFunctionPointer(C)] delegate UIntPtr DetailsCall(IntPtr user, void* state, void* tied, void* teams, void* payload);
        [UnmanagedFunctionPointer(C)] delegate UIntPtr OrderCall(IntPtr user, void* state, void* racers);
        [UnmanagedFunctionPointer(C)] delegate UIntPtr ListCall(IntPtr user, void* state, void* items, UIntPtr room);
        [UnmanagedFunctionPointer(C)] delegate int FinishedCall(IntPtr user, void* state, byte seat);
        [UnmanagedFunctionPointer(C)] delegate void NoticeCall(IntPtr user, RaceEvent* news);
        [UnmanagedFunctionPointer(C)] delegate ulong InputCall(IntPtr user, int frame, byte seat);
        [UnmanagedFunctionPointer(C)] delegate void SendCall(IntPtr user, byte seat, void* bytes, UIntPtr size);
        [UnmanagedFunctionPointer(C)] delegate UIntPtr ReceiveCall(IntPtr user, void* bytes);
        [UnmanagedFunctionPointer(C)] delegate byte LoadCall(IntPtr user, void* state, void* bytes, UIntPtr size);
        [UnmanagedFunctionPointer(C)] delegate byte MakeCall(IntPtr user, byte* rules, Native.Game* game);

        static readonly Native.Game GameTable = new Native.Game
        {
            Start = Pointer<StartCall>(Start),
            Step = Pointer<FrameCall>(Step),
            Ranking = Pointer<RankingCall>(Ranking),
            FinishedAt = Pointer<FinishedCall>(FinishedAt),
            Settled = Pointer<FrameCall>(Settled),
            Notice = Pointer<NoticeCall>(Notice),
            Standings = Pointer<StandingsCall>(Standings),
            Details = Pointer<DetailsCall>(Details),
            Order = Pointer<OrderCall>(Order),
            Describe = Pointer<ListCall>(Describe),
            Effects = Pointer<ListCall>(Effects),
            Release = IntPtr.Zero,
        };
        static readonly IntPtr SendPointer = Pointer<SendCall>(Send), ReceivePointer = Pointer<ReceiveCall>(Receive);
        public static readonly IntPtr InputPointer = Pointer<InputCall>(Input);
        static readonly IntPtr CopyPointer = Pointer<StandingsCall>(Copy), DiscardPointer = Pointer<StartCall>(Discard);
        static readonly IntPtr SavePointer = Pointer<ListCall>(Save), LoadPointer = Pointer<LoadCall>(Load), MakePointer = Pointer<MakeCall>(Make);

        readonly Game game;
        // Read once, since the library's buffers have the sizes that it was told.
        readonly int size, seats;
        readonly List<ulong> effects = new List<ulong>();
        readonly MemoryStream saved = new MemoryStream();
        GCHandle self;
        // A party's race goes on using its transport, even if the party is disposed of first.
        readonly Callbacks lender;
        int users = 1, disposed;
        ExceptionDispatchInfo thrown;
        volatile bool isTold, isSpoiled;

        public ITransport Transport;
        public Func<int, int, ulong> Inputs;
        public Func<string, Callbacks> Maker;

        public bool HasThrown => Volatile.Read(ref thrown) != null;
        public bool IsSpoiled => isSpoiled;
        public bool IsTold => isTold;

        public Callbacks(Game game, Callbacks lender = null)
        {
            this.game = game;
            size = game?.StateSize ?? 0;
            seats = game?.Seats ?? 0;
            this.lender = lender;
            if (lender != null) Interlocked.Increment(ref lender.users);
            self = GCHandle.Alloc(this);
        }

        public void Dispose()
        {
            if (Interlocked.Exchange(ref disposed, 1) == 0) Release();
        }

        void Release()
        {
            if (Interlocked.Decrement(ref users) > 0) return;
            if (self.IsAllocated) self.Free();
            lender?.Release();
        }

        /// <summary>
        /// Frees the peer or party that these belong to, whose `handle` changes only under a lock on them. It calls the library
        /// even with no handle: a transport that waited for a leaver would wait for itself, and so is told Busy.
        /// </summary>
        public void End(ref ulong handle, Func<ulong, Code> free)
        {
            ulong owner;
            lock (this) owner = handle;
            var code = Freed(ref handle, free(owner));
            // What the game has thrown says more than that it broke the peer.
            if (code != Code.BadHandle && !(code == Code.Broken && HasThrown)) Native.Check(code);
        }

        /// <summary>Only the call that has freed their owner may dispose of these. It has, even if the game broke as it left.</summary>
        public Code Freed(ref ulong handle, Code code)
        {
            if (code != Code.Busy && code != Code.BadHandle)
            {
                lock (this) handle = 0;
                Dispose();
            }
            return code;
        }

        public Native.Game NativeGame()
        {
            var native = GameTable;
            native.User = GCHandle.ToIntPtr(self);
            native.StateSize = (UIntPtr)size;
            native.Seats = (UIntPtr)seats;
            native.Buttons = game.Buttons;
            if (game is IOwner)
            {
                native.Copy = CopyPointer;
                native.Discard = DiscardPointer;
                native.Save = SavePointer;
                native.Load = LoadPointer;
            }
            return native;
        }

        public Native.Transport NativeTransport() =>
            new Native.Transport { User = GCHandle.ToIntPtr(self), Send = SendPointer, Receive = ReceivePointer };

        public Native.SpectatorOptions NativeSpectator(byte* link, bool feedsNobody) =>
            new Native.SpectatorOptions { Link = link, User = GCHandle.ToIntPtr(self), MakeGame = MakePointer, FeedsNobody = Native.Flag(feedsNobody) };

        /// <summary>Throws what a callback threw, or else the library's own error.</summary>
        public void Check(Code code)
        {
            Rethrow();
            Native.Check(code);
        }

        public void ThrowIfUntold()
        {
            if (!isTold) Rethrow();
        }

        void Rethrow()
        {
            if (!HasThrown) return;
            isTold = true;
            thrown.Throw();
        }

        static IntPtr Pointer<T>(T call)
        {
            GCHandle.Alloc(call); // Never freed: the pointer is good only while the delegate lives.
            return Marshal.GetFunctionPointerForDelegate(call);
        }

        static Callbacks Of(IntPtr user) => (Callbacks)GCHandle.FromIntPtr(user).Target;

        void Keep(Exception error) => Interlocked.CompareExchange(ref thrown, ExceptionDispatchInfo.Capture(error), null);

        // For the callbacks that make what is signed. If any other throws, a leaver's vote is still good, and may be needed.
        void Spoil(Exception error)
        {
            isSpoiled = true;
            Keep(error);
        }

        Span<byte> State(void* state) => new Span<byte>(state, size);

        Span<T> Each<T>(void* items) => new Span<T>(items, seats);

        [MonoPInvokeCallback(typeof(StartCall))]
        static void Start(IntPtr user, void* state)
        {
            var it = Of(user);
            try { it.game.Start(it.State(state)); }
            catch (Exception error) { it.Spoil(error); }
        }

        [MonoPInvokeCallback(typeof(FrameCall))]
        static void Step(IntPtr user, void* state, int frame, void* inputs)
        {
            var it = Of(user);
            try { it.game.Step(it.State(state), frame, it.Each<SeatInput>(inputs)); }
            catch (Exception error) { it.Spoil(error); }
        }

        [MonoPInvokeCallback(typeof(RankingCall))]
        static byte Ranking(IntPtr user, void* state, void* seats)
        {
            var it = Of(user);
            try
            {
                if (!it.isSpoiled)
                {
                    if (!it.game.IsOver(it.State(state))) return 0;
                    it.game.Rank(it.State(state), it.Each<byte>(seats));
                    return 1;
                }
            }
            catch (Exception error) { it.Spoil(error); }
            // No race has such seats, so the library stops, and signs nothing of a state that may be half stepped.
            it.Each<byte>(seats).Fill(byte.MaxValue);
            return 1;
        }

        [MonoPInvokeCallback(typeof(StandingsCall))]
        static void Standings(IntPtr user, void* state, void* seats)
        {
            var it = Of(user);
            try { it.game.Rank(it.State(state), it.Each<byte>(seats)); }
            catch (Exception error) { it.Spoil(error); }
        }

        [MonoPInvokeCallback(typeof(DetailsCall))]
        static UIntPtr Details(IntPtr user, void* state, void* tied, void* teams, void* payload)
        {
            var it = Of(user);
            var room = new Span<byte>(payload, Race.MaxPayload);
            try { return (UIntPtr)(uint)it.game.Details(it.State(state), it.Each<bool>(tied), it.Each<byte>(teams), room); }
            catch (Exception error) { it.Spoil(error); }
            // No payload is this long, so nothing is signed.
            return (UIntPtr)uint.MaxValue;
        }

        [MonoPInvokeCallback(typeof(OrderCall))]
        static UIntPtr Order(IntPtr user, void* state, void* racers)
        {
            var it = Of(user);
            try { return (UIntPtr)(uint)it.game.Order(it.State(state), new Span<byte>(racers, Race.MaxRacers)); }
            catch (Exception error) { it.Spoil(error); }
            // No order is this long, so nothing is signed.
            return (UIntPtr)uint.MaxValue;
        }

        [MonoPInvokeCallback(typeof(ListCall))]
        static UIntPtr Describe(IntPtr user, void* state, void* text, UIntPtr room)
        {
            var it = Of(user);
            try
            {
                var lines = System.Text.Encoding.UTF8.GetBytes(it.game.Describe(it.State(state)));
                new ReadOnlySpan<byte>(lines).TryCopyTo(new Span<byte>(text, (int)room));
                return (UIntPtr)lines.Length;
            }
            catch (Exception error) { it.Keep(error); }
            return UIntPtr.Zero;
        }

        [MonoPInvokeCallback(typeof(ListCall))]
        static UIntPtr Effects(IntPtr user, void* state, void* ids, UIntPtr room)
        {
            var it = Of(user);
            try
            {
                it.effects.Clear();
                it.game.Effects(it.State(state), it.effects);
                for (var at = 0; at < Math.Min(it.effects.Count, (int)room); at++) ((ulong*)ids)[at] = it.effects[at];
                return (UIntPtr)it.effects.Count;
            }
            catch (Exception error) { it.Keep(error); }
            return UIntPtr.Zero;
        }

        [MonoPInvokeCallback(typeof(FinishedCall))]
        static int FinishedAt(IntPtr user, void* state, byte seat)
        {
            var it = Of(user);
            try { return it.game.FinishedAt(it.State(state), seat); }
            catch (Exception error) { it.Spoil(error); }
            return Race.NoFrame;
        }

        [MonoPInvokeCallback(typeof(FrameCall))]
        static void Settled(IntPtr user, void* state, int frame, void* inputs)
        {
            var it = Of(user);
            try { it.game.Settled(it.State(state), frame, it.Each<SeatInput>(inputs)); }
            catch (Exception error) { it.Keep(error); }
        }

        [MonoPInvokeCallback(typeof(NoticeCall))]
        static void Notice(IntPtr user, RaceEvent* news)
        {
            var it = Of(user);
            try { it.game.Notice(*news); }
            catch (Exception error) { it.Keep(error); }
        }

        [MonoPInvokeCallback(typeof(StandingsCall))]
        static void Copy(IntPtr user, void* to, void* from)
        {
            var it = Of(user);
            try { ((IOwner)it.game).Copy(it.State(to), it.State(from)); }
            catch (Exception error) { it.Spoil(error); }
        }

        [MonoPInvokeCallback(typeof(StartCall))]
        static void Discard(IntPtr user, void* state)
        {
            var it = Of(user);
            ((IOwner)it.game).Discard(it.State(state));
        }

        [MonoPInvokeCallback(typeof(ListCall))]
        static UIntPtr Save(IntPtr user, void* state, void* bytes, UIntPtr room)
        {
            var it = Of(user);
            try
            {
                it.saved.SetLength(0);
                ((IOwner)it.game).Save(it.State(state), it.saved);
                new ReadOnlySpan<byte>(it.saved.GetBuffer(), 0, (int)it.saved.Length).TryCopyTo(new Span<byte>(bytes, (int)room));
                return (UIntPtr)it.saved.Length;
            }
            catch (Exception error) { it.Spoil(error); }
            // No state is this long, so nothing is signed.
            return (UIntPtr)uint.MaxValue;
        }

        [MonoPInvokeCallback(typeof(LoadCall))]
        static byte Load(IntPtr user, void* state, void* bytes, UIntPtr size)
        {
            var it = Of(user);
            try { return Native.Flag(((IOwner)it.game).Load(it.State(state), new ReadOnlySpan<byte>(bytes, (int)size))); }
            catch (Exception error) { it.Spoil(error); }
            return 0;
        }

        [MonoPInvokeCallback(typeof(MakeCall))]
        static byte Make(IntPtr user, byte* rules, Native.Game* game)
        {
            var it = Of(user);
            try
            {
                var made = it.Maker(Native.Text(rules));
                if (made != null) *game = made.NativeGame();
                return Native.Flag(made != null);
            }
            catch (Exception error) { it.Keep(error); }
            return 0;
        }

        [MonoPInvokeCallback(typeof(InputCall))]
        static ulong Input(IntPtr user, int frame, byte seat)
        {
            var it = Of(user);
            try { return it.Inputs(frame, seat); }
            catch (Exception error) { it.Keep(error); }
            return 0;
        }

        [MonoPInvokeCallback(typeof(SendCall))]
        static void Send(IntPtr user, byte seat, void* bytes, UIntPtr size)
        {
            var it = Of(user);
            try { it.Transport.Send(seat, new ReadOnlySpan<byte>(bytes, (int)size)); }
            catch (Exception error) { it.Keep(error); }
        }

        [MonoPInvokeCallback(typeof(ReceiveCall))]
        static UIntPtr Receive(IntPtr user, void* bytes)
        {
            var it = Of(user);
            try { return (UIntPtr)(uint)it.Transport.Receive(new Span<byte>(bytes, Race.MaxDatagram)); }
            catch (Exception error) { it.Keep(error); }
            return UIntPtr.Zero;
        }
    }
}
