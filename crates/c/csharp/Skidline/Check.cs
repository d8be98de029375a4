using System;

namespace Skidline
{
    /// <summary>Race.CheckDeterminism for a game that asks anything of an engine: it lets the engine's own frames come between its steps.</summary>
    public sealed unsafe class PacedCheck : IDisposable
    {
        readonly Callbacks callbacks;
        readonly byte[] current;
        ulong handle;

        /// <summary>`inputs` is given a frame and a seat. The check finds only what those bring about, so make the karts collide.</summary>
        public PacedCheck(Game game, uint frames, Func<int, int, ulong> inputs)
        {
            current = new byte[game.StateSize];
            callbacks = new Callbacks(game) { Inputs = inputs };
            try
            {
                var native = callbacks.NativeGame();
                Native.Check(Native.skidline_check_start(&native, frames, Callbacks.InputPointer, out handle));
            }
            catch
            {
                callbacks.Dispose();
                throw;
            }
        }

        /// <summary>The state that it has come to. Draw it as in a race.</summary>
        public ReadOnlySpan<byte> Current => current;

        /// <summary>Call it once in each of the engine's frames, as in FixedUpdate. It is true once the game has passed, and throws Invalid if it fails.</summary>
        public bool Poll()
        {
            callbacks.Check(Code.Ok);
            fixed (byte* state = current)
            {
                callbacks.Check(Native.skidline_check_poll(handle, state, (UIntPtr)current.Length, out var passed));
                return passed != 0;
            }
        }

        public void Dispose() => callbacks.End(ref handle, Native.skidline_check_free);
    }
}
