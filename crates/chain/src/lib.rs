//! What every part of Tidewater shares.
