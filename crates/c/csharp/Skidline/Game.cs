using System;
using System.Collections.Generic;

namespace Skidline
{
    /// <summary>
    /// A deterministic game, as SkidlineGame in skidline.h. Its state is one flat block of bytes: see it as your own
    /// structs with MemoryMarshal.Cast, or derive from Game&lt;TState&gt;. Its methods run on the thread that calls the library.
    /// </summary>
    public abstract class Game
    {
        public abstract int StateSize { get; }

        public abstract int Seats { get; }

        /// <summary>Which bits of an input are buttons, whose every press counts, however short.</summary>
        public abstract ulong Buttons { get; }

        /// <summary>The name of this build, which must be the roster's "build" if it has one.</summary>
        public virtual string Build => null;

        /// <summary>What the game was made from. Peers start together only if theirs are the same, and a Spectator makes its game from it.</summary>
        public virtual string Rules => null;

        /// <summary>
        /// With it, Peer.Dispose never blocks: while the race needs the peer, its physics and any transport go on, on another thread.
        /// It is off since Unity's API is only for the main thread. Turn it on if they use none of that, and each race has a Game of its own.
        /// </summary>
        public virtual bool RunsOnAnyThread => false;

        /// <summary>Fills in the state before frame 0, which comes zeroed.</summary>
        public abstract void Start(Span<byte> state);

        /// <summary>Simulates a frame. It may be rolled back, so play no sounds.</summary>
        public abstract void Step(Span<byte> state, int frame, ReadOnlySpan<SeatInput> inputs);

        /// <summary>Writes every seat once, leader first. Once the race is over, that is its ranking.</summary>
        public abstract void Rank(ReadOnlySpan<byte> state, Span<byte> seats);

        public abstract bool IsOver(ReadOnlySpan<byte> state);

        /// <summary>
        /// Adds to the result. It is asked of the starting state, for the teams, and then once the race is over.
        /// By seat, set `tied` for each that drew with the one ranked just before it, and
        /// `teams` for all or none. Returns how many bytes it has written to `payload`.
        /// </summary>
        public virtual int Details(ReadOnlySpan<byte> state, Span<bool> tied, Span<byte> teams, Span<byte> payload) => 0;

        /// <summary>
        /// Gives guests and bots a place. It is asked of the starting state, which must have them all, and then once the race is over.
        /// It writes every racer, winner first, and returns how many.
        /// Each is a seat, a Race.Guest or a Race.Bot, and the seats must be in the order that Rank gives.
        /// </summary>
        public virtual int Order(ReadOnlySpan<byte> state, Span<byte> racers) => 0;

        /// <summary>The frame in which a seat crossed the line. It keeps its place if it drops out later.</summary>
        public virtual int FinishedAt(ReadOnlySpan<byte> state, int seat) => Race.NoFrame;

        /// <summary>This frame is final. After a load it goes on from there, so may skip or repeat.</summary>
        public virtual void Settled(ReadOnlySpan<byte> state, int frame, ReadOnlySpan<SeatInput> inputs) { }

        /// <summary>
        /// Adds a number for each sound or spark that the frame which led to this state set off: see Peer.Effects.
        /// It should say what and who, and not where or when.
        /// </summary>
        public virtual void Effects(ReadOnlySpan<byte> state, List<ulong> ids) { }

        public virtual void Notice(RaceEvent news) { }

        /// <summary>A line of "name = value" for each value in a state, for Race.FindDesync and Race.CheckDeterminism.</summary>
        public virtual string Describe(ReadOnlySpan<byte> state) => "";
    }

    /// <summary>
    /// Carries datagrams between seats, as SkidlineTransport in skidline.h. It is called on the library's thread,
    /// unless Options.OneThread is set, and must not block.
    /// </summary>
    public interface ITransport
    {
        void Send(int seat, ReadOnlySpan<byte> datagram);

        /// <summary>Copies out the next datagram and gives its size, or 0 if none has come.</summary>
        int Receive(Span<byte> room);
    }
}
