//! A socket that acknowledges what it reads at once, and tells that it has.
//!
//! By default mosquitto holds a small packet back until the one before is acknowledged, and Linux delays that by 40 ms.
//! An output that waits for answers would then send 25 waves a second.

use rumqttc::NetworkOptions;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub struct PromptStream {
    socket: TcpStream,
    has_heard: Arc<AtomicBool>,
}

impl PromptStream {
    pub async fn connect(host: String, options: NetworkOptions, has_heard: Arc<AtomicBool>) -> io::Result<Self> {
        rumqttc::default_socket_connect(host, options).await.map(|socket| Self { socket, has_heard })
    }
}

impl AsyncRead for PromptStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.socket).poll_read(context, buffer))?;
        self.has_heard.store(true, Relaxed);
        // The option does not last.
        #[cfg(target_os = "linux")]
        self.socket.set_quickack(true)?;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PromptStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(context)
    }
}
