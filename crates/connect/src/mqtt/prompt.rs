//! A socket that acknowledges what it reads at once.
//!
//! By default mosquitto holds a small packet back until the one before is acknowledged, and Linux delays that by 40 ms.
//! An output that waits for answers would then send 25 waves a second.

use rumqttc::NetworkOptions;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

pub struct PromptStream(TcpStream);

impl PromptStream {
    pub async fn connect(host: String, options: NetworkOptions) -> io::Result<Self> {
        rumqttc::default_socket_connect(host, options).await.map(Self)
    }
}

impl AsyncRead for PromptStream {
    fn poll_read(mut self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut self.0).poll_read(context, buffer))?;
        // The option does not last.
        #[cfg(target_os = "linux")]
        self.0.set_quickack(true)?;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for PromptStream {
    fn poll_write(mut self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
